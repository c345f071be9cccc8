# The last broker sent its clients away, though the others were down

**How it showed.** With two of three brokers killed for 40 s, kafka-python's consumer raised a connection error and kcat's producer exited. Both had outlasted that before.
And FindCoordinator v0 and Metadata v6 named a dead broker, where P8 promises 15 and 5.

**Cause.** A broker that hears no majority [hangs up on its clients](clients-of-a-broker-that-is-cut-off.md), and did not ask whether they had anywhere to go.

**Fix.** While it is cut off, it connects to each silent peer's port for clients about once a second (`broker/silent_peers.rs`). What it does goes by a majority of a shard's replicas.

| their ports | they are | it |
|---|---|---|
| refuse, or accept and do nothing | dead or paused | keeps its clients, and says that nobody leads |
| cannot be reached | off, or behind the same cut | says that nobody leads, and hangs up on all but kafka-python |
| answer | running | hangs up, and names one of them to KafkaJS and kafka-go |

**Cost.** The second row cannot be decided from one broker, and has two known issues: `test_kafkajs_leaves_a_broker_that_is_cut_off_on_every_port`, and kcat's case of the test below. A broker that is refused at its peers' advertised addresses, as it is if those say
`localhost` from inside a container, takes them for dead and keeps its clients.

**Test.** `test_clients_outlast_the_loss_of_a_majority`.

**A second reader** agrees. The broker receives the same packets whether its peers are off or behind a cut, and only its clients could tell. The bucket could show that the peers run, but only while they seal, and only if the cut spares it.
Kafka's isolated broker lets KafkaJS go because it goes on naming brokers that it cannot hear. Here that would name a dead leader in the other history, against P8, and [a guessed leader can lose KafkaJS's records](kafkajs-and-a-guessed-leader.md).
To spare kcat the hang-up would strand every client of librdkafka at an isolated broker, since kcat greets as they do.

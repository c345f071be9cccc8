# A broker could not tell a cut from machines that were off

**How it showed.** A broker that reaches no port of its peers [had to guess](hanging-up-with-nowhere-to-go.md). It named no other broker, so KafkaJS stayed with it through a cut. And it hung up on its clients, so kcat exited when the others were really off.

**Fix.** It creates a small object in the bucket, once a second (`broker/majority_witness.rs`). While any broker is missing, one broker that is not cut off lists such objects once a second, and deletes them.
So a creation that succeeds again shows that a majority runs.

| the bucket says | the broker |
|---|---|
| a majority runs | sends its clients to the others, also if a proxy makes those look dead |
| nobody answers | keeps librdkafka's and kafka-python's connections, and hangs up on the rest |
| nothing, since it is out of reach too | goes by the ports alone, as before |

The heartbeats that brokers already leave in the bucket come once a minute, which is too slow. To write them more often would cost every healthy cluster.

**Cost.** One LIST a second while a broker is down. If the majority runs but has lost the bucket, and the broker that is cut off on every port has not, librdkafka stays with it.

**Tests.** `test_kafkajs_leaves_a_broker_that_is_cut_off_on_every_port` and `test_clients_outlast_the_loss_of_a_majority` were expected to fail, and pass. The case of a proxy has no test.

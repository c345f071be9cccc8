# Which faults Apache Kafka shares

**Problem.** The known issues mixed Weir's bugs with faults that were put down to clients, some of them by reading alone. One such fault had hung on Weir and not on Kafka, in one try each.

**Rule.** A fault leaves the list only if it shows on Kafka in a control that was run, and there is an argument that no broker can prevent it. It keeps its test, and [the page of clients](../../docs/clients.md) has the argument.

**Controls.** These ran on three brokers of Kafka 4.4 on one busy machine, with the programs and steps of Weir's own tests.

| fault | client | shown on Kafka |
|---|---|---|
| A repeated deletion takes the next topic of its name. | hand-made requests | 1 of 1 |
| A change that the network held undoes a later one. | hand-made requests | 1 of 1 |
| A change that a paused broker held undoes a later one. | hand-made requests | 10 of 10 |
| A new topic gets the old position from a member that left for being idle. | aiokafka 0.15 | 1 of 1 |
| It gets it from a member whose session ran out. | aiokafka 0.12 | 3 of 3 |
| It gets it from a commit that overlaps a join. | aiokafka 0.15 | 4 of 4 variants, one of which Weir prevents |
| `stop()` hangs after the coordinator has died. | aiokafka 0.15 | 1 of 1 |
| `disconnect()` spins as a broker is stopped in order. | KafkaJS | 4 of 4 consumers |
| It spins as a broker comes back. | KafkaJS | 4 of 4 consumers |
| It spins as a broker is killed. | KafkaJS | 0 of 4 consumers; on Weir 4 of 4 |
| A producer stays at a broker that is cut off on every port. | KafkaJS | 0 of 3 |

aiokafka 0.12 was not tried across a change of coordinator. That case is about Weir's guard, and Kafka takes the same commit without any change.
Earlier entries have the controls for [records that KafkaJS drops](what-kafkajs-drops.md), [its retry to another partition](kafkajs-reuses-acknowledged-numbers.md),
[its lost seek](a-seek-over-a-broken-connection.md) and [librdkafka's unread partitions](a-question-lost-with-its-connection.md).

**The spin is KafkaJS's.** It needs [a change in the list of brokers](kafkajs-spins-in-disconnect.md), and a kill was the wrong control. The likely reason is that Kafka lists a killed broker for seconds,
so that the consumer meets an error first. Weir could do the same, but that would spare neither of the other two cases, and it makes the consumer run out of retries.

**The broker that is cut off is Weir's.** It had been put down to both. On Kafka, a producer that knew only the broker that was cut off had all 20 of its records acknowledged within 45 s. So it stays a known issue.

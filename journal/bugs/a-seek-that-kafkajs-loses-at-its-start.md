# KafkaJS can lose a seek that is made as its consumer starts

**How it showed.** `test_a_client_seeks_by_time[kafkajs]` failed once on a crowded machine. The consumer read nothing for two minutes, and logged no error.

**Cause.** KafkaJS has a fetcher for each broker, and each looks up the offsets of all the member's partitions when it starts. With `autoCommit`, the fetcher that has the seek commits it,
forgets that partition's offset, and looks it up again. If another fetcher's older lookup ends between the last two steps, its offset stands, and the seek is lost.
For that, two answers must be read from one socket at once, so the process must have been kept waiting. The broker has given right answers in the right order, and cannot tell when they are read.

**Measured.** Three consumers at a time ran in a process whose event loop was blocked at random, for up to 25 ms. Each sought to the middle of one of four partitions, on three brokers.
A trace of the offset manager showed the same order of steps on both brokers.

| | consumers | lost their seek |
|---|---|---|
| Weir | 1,072 | 6 |
| Apache Kafka 4.4 | 1,317 | 2 |
| Weir, with `autoCommit: false` | 783 | 0 |

The failed run left no trace of its own, so it is matched to this cause by its symptom alone.

**Change.** The tests' program seeks by time with `autoCommit: false`, which is also the advice to users. Their assertions are unchanged.

# Open: librdkafka's abort hung for a minute after a pause, and then ended its producer

**Who found it.** It was a tester's lead: an exactly-once copier's `abort_transaction` had hung for 60 s after a broker was paused. A developer reproduced that symptom without a consumer.

**How it showed.** A partition's leader was paused for 15 s with a write in flight, and the producer aborted meanwhile. All its settings were the defaults.

| broker | the abort took | and then |
|---|---|---|
| Weir | 60.1 s | failed for good, as fenced |
| Kafka 4.4 | 61.4 s | succeeded |
| Weir, with the fix that was undone | 60.1 s | succeeded, as did the next transaction |
| either, with `flush` before the abort | 15 to 16 s | succeeded |

**Cause.** The wait is [librdkafka's own](a-second-abort-that-hung.md). A write that fails during an abort is queued again, and is neither sent nor dropped until it times out. A broken connection has the same effect, so no broker can prevent it.
The write and the transaction have the same timeout. Kafka had not yet acted on it when the abort came. Weir had, and answered that the producer was fenced.

**A fix that was undone.** A classic producer's abort of its transaction that had timed out succeeded, unless another producer had started. After a failed write, librdkafka then asks for the new epoch, and goes on.
KafkaJS never asks for one. So the abort succeeded only once, and KafkaJS was to hear at its next abort that it is fenced.

That guess was wrong, as the independent tester of the fix found. KafkaJS's next AddPartitionsToTxn is refused, so it takes the transaction for empty, and `abort()` succeeds without sending anything.
An application with KafkaJS's documented `try { send; commit } catch { abort }` failed and aborted five of five later transactions, and stored nothing again. Without the fix, and on Kafka 4.4, its first abort throws, and a supervisor can restart it.
A producer that fails for ever is worse than one that ends, so the rule was taken out. It was in no release.

| other cure | why it was not built |
|---|---|
| Keep the rule for all but KafkaJS. | That is a guess at the client. Once Kafka has acted on the timeout, it fences the abort of librdkafka and kafka-python too, so no client can expect anything else. |
| Act on a timeout some seconds late, as Kafka may. | Every abandoned transaction would hold back its readers for that much longer, and a later abort would still be fenced. |

**Tests.** `test_kafkajs_hears_at_its_abort_that_the_timeout_has_fenced_it` failed with the rule.
`test_librdkafka_outlives_an_abort_that_comes_after_the_timeout` shows the fencing, and `test_librdkafka_aborts_though_a_write_in_flight_must_be_sent_again[unflushed]` the wait. Both are expected to fail.

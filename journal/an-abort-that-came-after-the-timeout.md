# librdkafka's abort hung for a minute after a pause, and then ended its producer

**Who found it.** It was a tester's lead: an exactly-once copier's `abort_transaction` had hung for 60 s after a broker was paused. A developer reproduced that symptom without a consumer.

**How it showed.** A partition's leader was paused for 15 s with a write in flight, and the producer aborted meanwhile. All its settings were the defaults.

| broker | the abort took | and then |
|---|---|---|
| Weir | 60.1 s | failed for good, as fenced |
| Kafka 4.4 | 61.4 s | succeeded |
| Weir, with the fix | 60.1 s | succeeded, as did the next transaction |
| either, with `flush` before the abort | 15 to 16 s | succeeded |

**Cause.** The wait is [librdkafka's own](a-second-abort-that-hung.md). A write that fails during an abort is queued again, and is neither sent nor dropped until it times out. A broken connection has the same effect, so no broker can prevent it.
The write and the transaction have the same timeout. Kafka had not yet acted on it when the abort came. Weir had, and answered that the producer was fenced.

**Fix.** From cluster version 6, a classic producer's abort of its transaction that has timed out succeeds, unless another producer has started. librdkafka then asks for the new epoch, which was always allowed.
It succeeds only once. KafkaJS does not ask for the epoch, so its application would otherwise fail and abort for ever, with no sign that it needs a new producer.

**Cost.** A producer that does not ask for the epoch hears one transaction later that it is fenced. Until it asks, its id is described as Empty. If the abort's answer is lost, the repeat is fenced as before.

**Tests.** `test_librdkafka_outlives_an_abort_that_comes_after_the_timeout` failed without the fix. See also `an_abort_that_comes_after_the_timeout_succeeds_once_unless_another_producer_has_started`.
`test_librdkafka_aborts_though_a_write_in_flight_must_be_sent_again[unflushed]` shows the wait, and is expected to fail.

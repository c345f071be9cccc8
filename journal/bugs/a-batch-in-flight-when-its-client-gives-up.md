# A batch that was in flight when librdkafka gave up is stored twice

**Who found it.** It was a lead of the fix for records that a bucket outage stored twice.

**How it showed.** One batch held an old record and a young one. It was stored, and its answer was lost. When the old record timed out, the young one was stored again.

**Cause.** librdkafka begins a new epoch, and sends what has not timed out as a new batch from sequence 0.

**Why no broker can cure it.** In another history the answer arrives, a record of another partition times out, and the application sends the young record a second time.
The partition gets the same two batches, and must store both. Kafka 4.4 was run as a control, and stored the record twice too.

**What was done.** Kafka also stored it twice when the broker was only paused. Weir did not, since it reads the hang-up before it proposes the batch. A further guard was built and removed, because no test failed without it.

**Tests.** `test_librdkafka_stores_nothing_twice_when_part_of_a_batch_in_flight_times_out`, which is expected to fail.

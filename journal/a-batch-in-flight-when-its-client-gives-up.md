# A batch that was in flight when librdkafka gave up is stored twice

**Who found it.** It was a lead of the fix for records that a bucket outage stored twice.

**How it showed.** One batch held an old record and a young one. It was stored, and its answer was lost. When the old record timed out, the young one was stored again.

**Cause.** librdkafka begins a new epoch, and sends what has not timed out as a new batch from sequence 0.

**Why no broker can cure it.** In another history the answer arrives, a record of another partition times out, and the application sends the young record a second time.
The partition gets the same two batches, and must store both. Kafka 4.4 was run as a control, and stored the record twice too.

**What was done.** Kafka also stored it twice when the broker was only paused. Weir did not, but relied on reading the hang-up before it proposed the batch. After a pause, a connection now first asks whether its client has left.

**Tests.** `test_librdkafka_stores_nothing_twice_when_part_of_a_batch_in_flight_times_out`, which is expected to fail, and `a_produce_whose_client_hung_up_while_the_broker_was_paused_is_not_stored`.

# KafkaJS read aborted records after a key of four zero bytes

**Found by** the independent tester of clients.

**How it showed.** An aborted transaction had a record whose key was the 32-bit number 0. KafkaJS delivered it and the rest of the transaction at `read_committed`. It does so on Kafka too.

**Cause.** KafkaJS knows an abort marker by its key alone, and does not ask whether the batch is a control batch.

**Fix.** KafkaJS is sent no aborted batch. A marker at its last offset takes each one's place, so that the reader gets past it. The broker already tells KafkaJS's fetches from others'.
No list of aborts could do instead, since KafkaJS lets that very record through whatever the list says. Other clients still get the batches as they are stored, as on Kafka.

**Test.** `test_kafkajs_reads_no_aborted_record_whose_key_is_that_of_a_marker`

**Cost.** The broker builds 78 bytes for each aborted batch that KafkaJS would have been sent.

# librdkafka's second abort in a row hung, and ended its producer

**Who found it.** The independent tester of clients. It came with [the guard against given-up writes](a-write-that-was-given-up-before-an-abort.md).

**How it showed.** With no fault, a producer aborted, wrote, and aborted again at once. That took a minute, and failed with "fenced".

**Cause.** The guard refuses the first write after an abort. If librdkafka is aborting when it hears that, it queues the write again, and neither sends nor drops it.

**Fix.** librdkafka's records are not refused in that way. Any other way of asking whether it still waits, such as hanging up, would also make it retry. Its offsets are still guarded, since it waits for their answer.

**Cost.** A delayed write of librdkafka's can again join its next transaction, as on Kafka and at cluster version 5.

**Test.** `test_librdkafkas_first_write_after_an_abort_is_not_refused`.

Cluster version 7 has [another rule](../no-write-outlives-its-abort.md), which ends what is left here.

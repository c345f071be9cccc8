# librdkafka reported a batch as delivered that a restore had lost

**How it showed.** A librdkafka producer had five batches in flight at a disaster. The copy of the bucket lacked the second. After the resumption all five were reported as delivered, and the second was not stored.

**Cause.** It sent them all again at once. The lost one was refused retriably, as any unknown producer's first is, and the next was acknowledged as a duplicate.
librdkafka takes an acknowledgement for that of every earlier batch too. That was true until [a restore could keep a batch after a lost one](an-object-that-one-partition-lacked.md).

**Fix.** The retry of a kept batch that follows a lost one is refused too, until it has shown itself to be its producer's oldest. To take the lost one at once would not do, since it may be refused just before the resumption.

**Test.** `test_no_retry_is_acknowledged_ahead_of_that_of_a_lost_batch`.

**Cost.** Each such retry is refused twice. So is that of a producer of which the restore read fewer than five batches, and not its first. Only a restore at cluster version 4 marks lost batches, so no other log is applied differently.

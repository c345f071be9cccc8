# A batch that a restore kept was stored twice if its retry followed that of a lost one

**How it showed.** A copy of the bucket lacked a producer's second batch, but had its third. After the resumption it sent both again, in order. The third was stored a second time (I2).

**Cause.** A resumption leaves every producer unknown. The lost batch was stored, and began a new row. The third continued that row, and such a batch is never looked for among earlier ones.
This came with [the holes](an-object-that-one-partition-lacked.md). Before, no batch after a lost one was kept.

**Fix.** A batch that fills a lost place in an earlier row begins no row. It is remembered among the earlier ones, so its own retry is a duplicate too, and the producer stays unknown until it sends something new.
A row that is recalled from the records, and begins past a hole, has one such place for all that came before.
Each hole takes one of the 32 places for earlier rows. If all are taken, the batch replaces its producer's oldest row. At first it began a row then, and the bug was back: `only_lost_batches_are_stored_again_after_more_holes_than_leaders_are_remembered`.
Only a restore at cluster version 4 marks such places, so no other log is applied differently.

**Test.** `test_a_producer_that_retries_in_order_has_no_batch_that_was_kept_stored_twice`.

**Cost.** Each lost batch is refused retriably once or twice, as any unknown producer's first is. It is stored after the later ones that were kept.

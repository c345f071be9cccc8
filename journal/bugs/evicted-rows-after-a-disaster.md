# Evicted rows beyond their bound after a disaster

**How it showed.** In random histories of a shard's producers, with a bound of 256 and so room for 1,280 evicted rows. With no disaster it kept at most 1,228, with one 2,344, and with several in ten minutes 6,001.
It does about the same if no row of an earlier leader is set aside.

**Cause.** A partition's evicted rows are cut down only when it evicts known producers. A disaster leaves it none. If other partitions then take the whole bound, they set aside their five times as many, while the first keeps its own until they expire.
So the rows and each checkpoint are larger than the leader reckoned, for about ten minutes of writes. No answer is wrong.

**A fix was built, and stores retries twice.** After each eviction of known producers, the whole shard dropped its oldest generations until it had five rows for each known one. That cured the test, and the shard's other unit tests passed.
In 60 random histories with a bound of 64 and up to one disaster, the most that was set aside fell from 467 rows to 320, which is the allowance.
But it forgets batches just when they are retried. In the test's own history, the first partition then knew the retries of 16 producers, where today it knows 86. The random histories lost 5,877 of 637,369 probes, and gained 879.
It is also a second bound beside each partition's own. That trades memory which is held for ten minutes for duplicates, so it was not kept.
[To drop the oldest rows first within a partition](a-share-of-no-producers.md#dropping-the-oldest-rows-first-was-built-and-stores-other-retries-twice) does not cure this.

**Still open.** `evicted_rows_stay_within_their_bound_if_producers_go_to_another_partition_after_a_disaster` is expected to fail.

# Evicted rows beyond their bound after a disaster

**How it showed.** In random histories of a shard's producers, with a bound of 256 and so room for 1,280 evicted rows. With no disaster it kept at most 1,228, with one 2,344, and with several in ten minutes 6,001.
It does about the same if no row of an earlier leader is set aside.

**Cause.** A partition's evicted rows are cut down only when it evicts known producers. A disaster leaves it none. If other partitions then take the whole bound, they set aside their five times as many, while the first keeps its own until they expire.
So the rows and each checkpoint are larger than the leader reckoned, for about ten minutes of writes. No answer is wrong.

**Still open.** No fix was built. It would change how an eviction is applied, and would forget batches just when they are retried. `evicted_rows_stay_within_their_bound_if_producers_go_to_another_partition_after_a_disaster` is expected to fail.

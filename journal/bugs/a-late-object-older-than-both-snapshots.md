# A second restore gave too late a time for an object that was older than both snapshots

**How it showed.** A restore from a copy undid a fold. A second copy lacked one of the objects under it. The second restore made a hole of that, but said that the shard was complete until a time after those records (P2).

**Cause.** With no seal before the object to go by, it took the time of the older snapshot. That is right only for what was sealed since. But that snapshot hides the object under the fold, so it passes for recent.

**Fix.** A snapshot's time counts only for ranges after its end. Otherwise the shard has no time.

**Test.** `the_time_is_before_a_late_object_that_is_older_than_both_snapshots`.

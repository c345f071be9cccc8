# One lost index object stopped every deletion on its shard

**How it showed.** The independent tester of the operator's tools removed an index object of two topics, trimmed one of them, and purged a third. The third's records stayed in the bucket.

**Cause.** A sweep failed as a whole at the first index object that it could not read.

**Fix.** If that object is missing or damaged, the sweep begins again without the partitions that have something due in it. They count as live, so nothing of theirs is deleted (`bucket/sweep.rs`). The status goes on naming the object, and those partitions are swept once it is put back.

**Test.** `a_lost_or_damaged_index_object_holds_up_only_the_partitions_in_it`.

**Cost.** While the object is lost, each step reads some index objects twice, and superseded checkpoints go only in a step that sweeps some partition.

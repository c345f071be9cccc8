# A partition that was added to a recreated topic had lower leader epochs

**Found by** the independent tester of [the fix for recreated topics](lower-epochs-of-a-recreated-topic.md).

**How it showed.** A topic whose third partition had moved was deleted, created again with one partition, and grown to three. A running librdkafka consumer never read the third again.

**Cause.** librdkafka ignores a lower leader epoch than it knows for a name. Only a creation gave partitions the shards and shifts of their namesakes.

**Fix.** Creation and growth now share `Catalog::add_partitions`, from cluster version 6. No stored form changes, since a topic's outline already carries the shifts of added partitions through a revival.

**Tests.** `test_librdkafka_reads_a_grown_or_undeleted_topic_whose_namesake_had_moved[grown]` and `an_added_partition_has_no_lower_epochs_than_its_namesake_also_after_a_revival` failed without it.
`a_partition_that_takes_its_namesakes_place_after_a_restore_reuses_no_offset` guards the first offset, which is 0 for a creation but not always for a growth.

**Cost.** Added partitions that had namesakes are spread no better than those were, even if the cluster has more shards by now.
The independent tester of the fix measured that once, with `balance.partitions = false`. A topic of 24 partitions on three shards was created again with one, and grown to 24 after three shards had been added.
The old shards got eight each and the new ones none, where each had got four before the fix. Only moves fill the new ones then.

**What is left.** An undeleted topic keeps its own shards and shifts, so its epochs can be lower than those of a topic that had its name in between. Two cures were weighed, and neither was built.

| cure | why not |
|---|---|
| Raise its shifts at the undeletion. | Except after a disaster, a ledger takes a partition with another shift for one that has left and come back, and begins it afresh. A revival also gives back only the shifts of new partitions. A mistake in changing either would lose records, where the bug loses none. |
| Put it on the other topic's shards. | Its unsealed records and its producers are on its own shards, so that takes a whole move for each partition. |

# Repeated markers filled an idle log

**Found by** the independent tester who followed earlier leads.

**How it showed.** The bucket went down while a partition with 300 open transactions moved. They committed, and 70 s later the target shard's log was full, though nobody had written.

**Cause.** A coordinator repeats a marker ten times a second until it has taken effect. The leader logged every copy, although its ledger had to refuse them all.

**Fix.** The leader proposes a marker only for partitions that would take it, by the ledger's own rule.

**Tests.** `a_marker_is_not_logged_again_and_again_while_its_partition_is_between_shards`.

**Cost.** A marker that comes just as its partition opens waits 100 ms for its repeat.

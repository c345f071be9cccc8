# New partitions went to shards without a majority

**Found by** the independent tester of the operator's tools.

**How it showed.** With two brokers of five down, two of a new topic's five partitions took no records.

**Cause.** The catalog places partitions as it applies the command, and it cannot know who is up.

**Fix.** From version 6, the broker that proposes the command names the shards of which it misses most replicas. A mere lack of a leader does not count, or every election would skew a new topic.

**Test.** `test_new_partitions_go_to_no_shard_that_has_lost_its_majority`.

**Cost.** Such a topic is spread over fewer shards until its load has it balanced. The fix waits for `weir upgrade finish`.

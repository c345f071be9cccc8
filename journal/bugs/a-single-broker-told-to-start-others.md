# A single broker that was told to start the others

**Found by** the independent tester of leads.

**How it showed.** Without its bucket, a single broker's status said "start the other brokers" for each shard.

**Cause.** A log's trouble is worded without knowing the cluster's size. The catalog's line, which does know, gave the right advice beside it.

**Fix.** The log's advice names its condition.

**Cost.** None.

**Test.** `test_a_single_broker_without_its_bucket_is_not_told_to_start_others`.

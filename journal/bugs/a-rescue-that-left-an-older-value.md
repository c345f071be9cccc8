# The rescue of a cluster that was restored from left a key with an older value

**Found by** the independent tester of the operator's tools, who followed docs/disasters.md word for word.

**How it showed.** A key of a compacted topic was "delivered" on the old cluster, and "loaded" after the rescue. A partition that had been added while the bucket was out of reach was left behind.

**Cause.** The runbook was wrong. It sent again whatever the restored cluster lacked, behind what that had kept. So an aborted transaction's record came after a later one of its key, and so did records that compaction had just removed, and those that `--skip-missing` had listed.

**Fix.** On a compacted topic it sends all that follows the first missing record, in order, which ends with the old cluster's table whatever was kept. Copies from several disks are merged by offset. Step 1 compares the topics of both clusters.
To hold compaction until the rescue is over would cure only the second of those three, and a command for the rescue would be a feature.

**Cost.** Records of a compacted topic that were kept are there twice until it is compacted.

**Test.** `test_the_rescue_leaves_each_key_of_a_compacted_topic_with_its_latest_value` runs the runbook's own commands.

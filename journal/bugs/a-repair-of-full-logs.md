# A repair took the leaders of shards that had a majority

**How it showed.** With the bucket down and the logs at 85%, one broker of four died. Its repair took the logs to 117%, and up to three shards of four had no leader until the bucket was back.

**Cause.** The planner repaired whatever the fullness. The copies took the last room on brokers whose voters then could store no entry.

**Fix.** A repair goes ahead only if the newcomer's logs, with the new one, would each fill no more than 90% of a share, or if something has just been sealed. So under a mere overload it still happens.

**Cost.** With the bucket down and the logs full, a shard stays at two replicas, and a drain waits, until the bucket is back.

**Test.** `test_a_repair_costs_no_shard_its_leader_while_the_logs_are_full`.

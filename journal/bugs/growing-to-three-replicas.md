# A cluster that began small never got three replicas

**How it showed.** A cluster was founded with one broker, and grown to three. Every shard kept one replica, the status said "All is well", and one lost disk took every unsealed record.

**Cause.** The founding stored `min(3, brokers)`, and the planner, added shards, revivals, restores and CreateTopics went by that for good.

**Fix.** `Catalog::replicas_wanted` is three, or as many brokers as are not draining, and never less than at the founding. The planner aims at it, at every cluster version.
The status names each shard whose leader has fewer voters. From version 4, a shard that is added, revived or restored begins with them all.
A topic that asked for fewer than three replicas still reads back so once the cluster has grown.

**Tests.** `test_shards_get_three_replicas_once_there_are_three_brokers`, `test_one_lost_disk_of_three_costs_a_grown_cluster_no_record`,
and the simulator's `every_promise_holds_in_a_cluster_that_was_founded_small`.

**Cost.** With two brokers each shard has two replicas, and needs both. A broker of a grown cluster cannot be drained if fewer would stay than a shard has replicas.

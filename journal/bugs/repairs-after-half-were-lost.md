# After half of the brokers were lost, nothing was rebuilt

**How it showed.** Two of four brokers lost their disks, and their shards were revived. Two new brokers then got nothing, and the drains of the dead ones never ended. The status gave no reason.

**Cause.** A planner that misses half of the brokers takes itself for cut off. It counted only brokers that hold something, and a new one holds something only once the planner has planned.

**Fix.** Every broker that is up counts as heard, and one that is draining is not missed. While it holds back, the status says so, and what ends it.

**Cost.** None. A leader in a corner of the cluster still plans nothing.

**Tests.** `test_a_cluster_that_lost_half_of_its_brokers_is_repaired_onto_new_ones`, `after_half_are_lost_it_takes_one_new_broker_or_one_drain_for_repairs_to_begin`.

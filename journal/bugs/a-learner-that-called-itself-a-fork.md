# A founder's old disk that was rejoining as a learner called itself a fork

**How it showed.** In the simulator, a cluster grew from one broker, which later lost its vote in the catalog. Its first disk was put back, began to catch up, and then said "old disk" for good.

**Cause.** A leader's word that it is no voter ends a replica's muteness before its log has the new voters. That passed for [a sole voter beginning to run alone](a-disk-that-remembers-running-alone.md).

**Fix.** That is judged when its probation ends, which is also the first moment at which it could campaign.

**Cost.** None.

**Test.** The simulator's `a_sole_brokers_old_disk_that_rejoins_as_a_learner_is_no_fork`.

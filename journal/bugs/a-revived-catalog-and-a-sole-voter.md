# A revived catalog let a shard's old disk run alone

**How it showed.** In a test of [the fix for growth](growth-that-the-archive-did-not-know-of.md). A single broker got two more. The bucket went down once their registrations were archived, and three disks acknowledged 900 records.
The first broker was then started alone on its old disk, and its catalog was revived, as the status advised. The shard gave out offset 100 again. When the others came back it overwrote their logs, and nobody had a trouble (P1, P3).

**Cause.** A shard's sole voter waited only for the replicas that the catalog wanted. The command that had placed them was never archived, so the revived catalog wanted none.

**Fix.** Under a revived catalog, a shard's sole voter that has no proof also waits until every other broker's heartbeat shows no other voter of that log.

**Test.** `test_a_catalog_revived_on_the_old_disk_does_not_let_its_shard_run_alone`.

**Cost.** If those brokers are gone, such a shard needs `weir vouch`, or `weir revive --shard --from` if its disk is an old copy. No format changes.

# A catalog took its own snapshot for a stranger's

**How it showed.** On a slow bucket, the status told a healthy cluster that its voters' disks were old copies, and advised stopping a majority.

**Cause.** The check noted where the archive ended, made two GETs, and then listed the snapshots beyond that. The same catalog could have written one meanwhile, or pruned the segment that the check looked for next.

**Fix.** If the check fails so, and the catalog's end has moved since it began, it is made again from the new end. A catalog on old disks cannot move its end, so it is told at the first look, as before.
Deletion also renews its alarm after each round of the shards, and not only when a whole sweep is over.

**Tests.** `on_a_slow_bucket_a_catalog_does_not_take_its_own_snapshots_for_a_strangers`, `test_a_healthy_cluster_on_a_slow_bucket_is_never_told_that_its_disks_are_old`.

**Cost.** A few more requests, about once for each snapshot at most.

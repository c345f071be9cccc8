# Nine restores from copies used up nearly all leader epochs

**How it showed.** Each copy lacked the snapshots of all earlier restores, but had their seals. With 16 shards, one revival before each restore and 16 segments missing, restores in a row went on at incarnations 9, 33, 297 and 1,181, and the ninth at 2,037 of 2,048.

**Cause.** A rise that all shards share [may be a revival of each](revivals-that-looked-like-a-restore.md), so it counts once for each shard that a partition can have met. But most of it was the last restore's own skip, which was so multiplied in the next.
It was multiplied too, and with no limit, if one shard had sealed nothing since an earlier restore. The rise then looked like each of the others' own.

**Fix.** No more is skipped than the highest rise, and as many revivals as a partition can have met: those that are read, and one for each missing segment, since no seed is granted before its revival is archived.
A restore's claim now says how many segments it gave up. Those do not count again, once a seal or a seed shows how far that restore went.

**Tests.** `nine_restores_that_each_give_up_all_earlier_ones_leave_most_epochs`, and `so_they_do_if_a_shard_has_sealed_nothing_since_an_earlier_restore`. `yet_the_epoch_rises_if_a_partition_meets_every_revival_of_each` holds the other side.

**Cost.** A field in the claim, from cluster version 4. Such a restore still takes an incarnation for each segment that is newly missing. If an earlier claim is missing too, so it does for those which that gave up.
A shard that is revived twice within one missing segment counts once, and the rest comes out of the seven that are skipped as unseen.
From about incarnation 512 on, producer ids have outgrown the 38 bits that leave room for their owner.

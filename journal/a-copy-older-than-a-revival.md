# A restore from a copy that was older than a revival

**How it showed.** A shard was revived, and took records. Then the region was lost, and nothing of the revival had reached the copy of the bucket. The restored cluster gave out the same offsets again (P3).

**Cause.** Such a copy is just like the bucket of a cluster that was lost before the revival. Both disasters went on 2³² after the same sealed end.

**Fix.** Only the operator knows that a bucket is a copy, and says so with `--skip-missing`. The claim records that, and the catalog then skips offsets, leader epochs and ids as if there had been seven more disasters.
The offsets are skipped at the resumption, so until then the latest offset still says where the records end. If such a restore is followed by another before it is seen to be resumed, the counts add up.

**Tests.** `test_a_copy_that_is_older_than_a_revival_uses_no_offset_again`, and the first three in `crates/storage/archive/tests/archive/unseen.rs`.

**Cost.** After `--skip-missing` the hole is eight times 2³², even if nothing was missing. Each such restore uses up 8 of the 2,048 incarnations that leader epochs have room for, and 16 for a partition that is added to an older topic.
A field in the claim and one in the catalog, from cluster version 4.

**Still open.** A copy may have no trace of a restore from another copy. Two restores that are given the same objects and the same flag must choose the same offsets, and any fixed count can be exceeded.
A hole that grew with the clock would order them, but leader epochs have no room for that, and a wrong clock would undo it. `a_copy_that_is_older_than_a_restore_from_another_copy_uses_no_offset_again` shows it.

**The hole's width is a known issue too.** D8 of tests/PROMISES.md says that a partition continues 2³² after its last kept record, and that a second disaster reuses nothing. Both cannot hold here.
By the first, a revival went on 2³² after the sealed end. A copy with no trace of it has the same sealed end, so by the first again its restore goes on at that very offset. The second was kept, since it is about data.
`the_hole_after_a_restore_from_a_copy_is_as_wide_as_after_any_disaster` is expected to fail.

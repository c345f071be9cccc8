# A restore from a copy that was older than a revival

**How it showed.** A shard was revived, and took records. Then the region was lost, and nothing of the revival had reached the copy of the bucket. The restored cluster gave out the same offsets again (P3).

**Cause.** Such a copy is just like the bucket of a cluster that was lost before the revival. Both disasters went on 2³² after the same sealed end.

**Fix.** Only the operator knows that a bucket is a copy, and says so with `--skip-missing`. The claim records that, and the catalog then skips offsets, leader epochs and ids as if there had been seven more disasters.
The offsets are skipped at the resumption, so until then the latest offset still says where the records end. If such a restore is followed by another before it is seen to be resumed, the counts add up.

**Tests.** `test_a_copy_that_is_older_than_a_revival_uses_no_offset_again`, and the first three in `crates/storage/archive/tests/archive/unseen.rs`.

**Cost.** After `--skip-missing` the hole is eight times 2³², even if nothing was missing. Each such restore uses up 8 of the 2,048 incarnations that leader epochs have room for, and 16 for a partition that is added to an older topic.
A field in the claim and one in the catalog, from cluster version 4. [A cure for earlier versions was undone](an-unseen-revival-before-version-4.md).

**Still open.** A copy may have no trace of a restore from another copy. Two restores that are given the same objects and the same flag must choose the same offsets, and any fixed count can be exceeded.
`a_copy_that_is_older_than_a_restore_from_another_copy_uses_no_offset_again` shows it.

**A hole by the clock was tried.** The restore added 2³² to the hole for every 256 s since 2026, in the count that its snapshot already holds. Two restores were given the same objects, the first at the start of 2027. Offsets are in units of 2³².

| the second restore | the first went on at | the second at | offsets |
|---|---|---|---|
| 5 minutes later | 123,195 | 123,196 | new |
| an hour later, and the first had a revival | 123,196 | 123,209 | new |
| 1 minute later | 123,195 | 123,195 | used again |
| 5 minutes later, and the first had a revival | 123,196 | 123,196 | used again |
| with a clock that is 10 minutes behind the first's | 123,195 | 123,193 | lower |
| an hour after the last of two restores in a row | 246,404 | 123,223 | lower |

So it helps, but it was not kept:

- Without that one snapshot, the archive could not be read at all, even with `--skip-missing`: "partition 0/0 must continue at offset 34359738370". The claim would have to hold the count, which is a new field. That was not built, and it would leave all of the table, and what follows.
- The second restore still began at the first's leader epoch or below it, and gave out the same topic id, the same producer ids, and the same offsets in a partition that was added. Producer ids have room for a clock, and epochs do not. Their 31 bits are 2,048 incarnations, or 256 such restores: over ten years, one tick in 14 days. An added partition's epochs follow from its first offset.
- Offsets reached 2⁴⁹ at once, and 2⁵³ with a clock of 2043 or later. A JavaScript number is not exact beyond that, and offsets never come down. So one wrong clock would harm every partition for good. A finer tick gets there sooner: with one of 16 s, early in 2027.

**The hole's width is a known issue too.** D8 of tests/PROMISES.md says that a partition continues 2³² after its last kept record, and that a second disaster reuses nothing. Both cannot hold here.
By the first, a revival went on 2³² after the sealed end. A copy with no trace of it has the same sealed end, so by the first again its restore goes on at that very offset. The second was kept, since it is about data.
`the_hole_after_a_restore_from_a_copy_is_as_wide_as_after_any_disaster` is expected to fail.

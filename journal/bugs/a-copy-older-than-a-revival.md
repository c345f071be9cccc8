# A restore from a copy that was older than a revival

[Eras](../eras.md) have since replaced these skips, and the files and most of the tests that are named here.

**How it showed.** A shard was revived, and took records. Then the region was lost, and nothing of the revival had reached the copy of the bucket. The restored cluster gave out the same offsets again (P3).

**Cause.** Such a copy is just like the bucket of a cluster that was lost before the revival. Both disasters went on 2³² after the same sealed end.

**Fix.** Only the operator knows that a bucket is a copy, and says so with `--skip-missing`. The claim records that, and the catalog then skips offsets, leader epochs and ids as if there had been seven more disasters.
The offsets are skipped at the resumption, so until then the latest offset still says where the records end. If such a restore is followed by another before it is seen to be resumed, the counts add up.

**Tests.** `test_a_copy_that_is_older_than_a_revival_uses_no_offset_again`, and the first three in `crates/storage/archive/tests/archive/unseen.rs`.

**Cost.** After `--skip-missing` the hole is eight times 2³², even if nothing was missing. Each such restore uses up 8 of the 2,048 incarnations that leader epochs have room for, and 16 for a partition that is added to an older topic.
A field in the claim and one in the catalog, from cluster version 4. [A copy of an earlier version is upgraded](an-unseen-revival-before-version-4.md).

**What that left.** A copy may have no trace of a restore from another copy. Two restores that are given the same objects and the same flag must choose the same offsets, and any fixed count can be exceeded.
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

So it helped, but in that form it was not kept:

- Without that one snapshot, the archive could not be read at all, even with `--skip-missing`: "partition 0/0 must continue at offset 34359738370". The claim would have to hold the count, which is a new field. That was not built, and it would leave all of the table, and what follows.
- The second restore still began at the first's leader epoch or below it, and gave out the same topic id, the same producer ids, and the same offsets in a partition that was added. Producer ids have room for a clock, and epochs do not. Their 31 bits are 2,048 incarnations, or 256 such restores: over ten years, one tick in 14 days. An added partition's epochs follow from its first offset.
- Offsets reached 2⁴⁹ at once, and 2⁵³ with a clock of 2043 or later. A JavaScript number is not exact beyond that, and offsets never come down. So one wrong clock would harm every partition for good. A finer tick gets there sooner: with one of 16 s, early in 2027.

**The fix by the time.** The claim now holds the time of the restore (`catalog/skip_by_time.rs`). The time gives a point that each number must be past, and is not added to it, so restores in a row do not add up. All other skips come on top.

| number | rises by | at the most, from 2060 on |
|---|---|---|
| offset | 4,096,000 a second, which is twice what the whole cluster is built for | 2⁵² |
| producer id | 125 a second | 2³⁷ |
| topic id | about 1 a second | 2³⁰ |

So no clock can take offsets beyond what JavaScript counts. S3 also refuses a machine whose clock is 15 minutes off.
Each topic keeps that offset. A partition that is added starts so much higher, in a hole of its own, so that its epochs do not rise by 2²⁰ for each 2³² of that.
If the copy shows an earlier restore but not its claim, that is skipped as if it had been just now.

**Tests.** That one, and `crates/storage/archive/tests/archive/skip_by_time.rs`.

**Cost.** After `--skip-missing`, offsets have 15 or 16 digits for good. A field in the claim and one in each topic, from cluster version 4.

**Epochs by the time.** They were first left out, since 31 bits have no room for a step of 2²⁰ at any useful pace. But then the second restore began at the very epoch of the first, so one election there made it fall.
Epochs now rise by one for each 2,048 ms. That is added to the shift of each partition of a topic, present or added later, as far as the topic's offset by the time has risen. So every other skip stays whole, and restores in a row do not add up.
A restored shard keeps a partition whose shift alone has changed, with its producers, as a revived catalog's shards already did (`may_shift_epochs`).

**Tests.** `the_epoch_rises_after_a_restore_of_which_nothing_has_arrived`, and the two after it.

**Cost.** The first such restore takes 15 of the 2,048 incarnations for each year since 2026, and no clock takes over 512. The catalog, assignments and checkpoints then list a shift for every partition. No format changes.

**Still open, and why no fix exists.** Two restores from like copies differ only in their clocks. A refusal would have to hit every restore from a copy, since none can tell that it is the second.

- If the second's clock reads what the first's did, they are given the very same, so no rule can put the second higher. That goes for offsets, ids and epochs.
- With true clocks, the second must be above all that the first did meanwhile, of which it sees nothing. Each revival there skips 2³² offsets and 2²⁰ epochs, and takes seconds.
  To outrun even one a minute, offsets would pass 2⁵³ in four years, and epochs would be used up in 34 hours. So at any pace that lasts, a revival is ahead of the clock for a while.
  At this one that is 18 minutes for offsets, 25 days for epochs, and up to 50 days for the ids that a revival of the catalog skips. A further restore from a copy counts as eight, and a move as 35 minutes of epochs.
- Twice the pace was tried for offsets. That cured the test's ten minutes, and let a wrong clock take offsets to 2⁵³, so `no_clock_takes_offsets_near_the_end_of_what_javascript_can_count` failed.
- What remains is to hold the first cluster back until the clock has caught up. That would keep a shard down for those 25 days, or 18 minutes for offsets alone, and do nothing about a clock that is behind. It was not built.

`offsets_rise_though_the_second_restore_comes_within_minutes_of_a_revival` and `the_epoch_rises_though_the_second_restore_comes_within_days_of_a_revival` are expected to fail.

**The hole's width is a known issue too.** D8 of tests/PROMISES.md says that a partition continues 2³² after its last kept record, and that a second disaster reuses nothing. Both cannot hold here.
By the first, a revival went on 2³² after the sealed end. A copy with no trace of it has the same sealed end, so by the first again its restore goes on at that very offset. The second was kept, since it is about data.
`the_hole_after_a_restore_from_a_copy_is_as_wide_as_after_any_disaster` is expected to fail.

# Revivals that looked like a restore had their offsets used again

**How it showed.** In a unit test, at cluster version 3. After a restore, a shard was revived, a partition moved from it to another, and that was revived too.
A copy of the bucket had the claim and the seals, but not the two revivals' segments. `--skip-missing` went on at offset 12,884,901,889, which had been used.

**Cause.** [The rise that all shards share](a-restore-that-used-up-the-epochs.md) was put down to the restore, and counted once. Here it was one revival of each.

**Fix.** It counts once only for epochs and ids. Offsets are skipped for each shard's rise, as they were before.

**Test.** `no_offset_is_used_again_if_a_partition_moved_between_shards_revived_after_a_restore`.

**Cost.** A wider hole: in the case of 48 shards, 2,304 times 2³². The 53 bits of a JavaScript client have room for 900 of those.

**The epoch.** That partition's leader epoch still did not rise at version 3, since to count each shard's rise is what used up the epochs. From version 4 only the seven unseen disasters covered it.
Up to seven of the doubtful revivals are now skipped in epochs and ids too. Only the restore's snapshot holds that, so it needs no new format. It costs at most seven more of the 2,048 incarnations, and only if a restore is among what is given up.
`the_epoch_rises_if_a_partition_moved_between_shards_revived_after_a_restore` failed at version 3 with two shards, and now passes with two to eight.

**Nine shards and more.** Any fixed bound can be exceeded, and without one a single restore can use up the epochs of every partition. But the moves can be bounded, though some may be in the segments that are missing.
No source freezes before its move is archived, so a segment has at most one hand-over of a partition. The shared rise now counts once more for each hand-over of the partition that has most, and for each missing segment.

`the_epoch_rises_if_a_partition_moved_through_nine_revived_shards` shows it at version 3, and `so_it_does_through_more_than_are_skipped_as_unseen` with 24 shards at version 4.

That costs more incarnations than the seven, if a restore is given up that had itself given up revivals, and many segments are missing. It never takes over half of those that are left.
[At first it also compounded](skipped-epochs-that-compounded.md).

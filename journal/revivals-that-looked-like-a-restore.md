# Revivals that looked like a restore had their offsets used again

**How it showed.** In a unit test, at cluster version 3. After a restore, a shard was revived, a partition moved from it to another, and that was revived too.
A copy of the bucket had the claim and the seals, but not the two revivals' segments. `--skip-missing` went on at offset 12,884,901,889, which had been used.

**Cause.** [The rise that all shards share](a-restore-that-used-up-the-epochs.md) was put down to the restore, and counted once. Here it was one revival of each.

**Fix.** It counts once only for epochs and ids. Offsets are skipped for each shard's rise, as they were before.

**Test.** `no_offset_is_used_again_if_a_partition_moved_between_shards_revived_after_a_restore`.

**Cost.** A wider hole: in the case of 48 shards, 2,304 times 2³². The 53 bits of a JavaScript client have room for 900 of those.

**Still open.** That partition's leader epoch may not rise, since to count each shard's rise is what used up the epochs.
`the_epoch_rises_if_a_partition_moved_between_shards_revived_after_a_restore` is expected to fail at version 3. From version 4 the seven unseen disasters cover it.
The start of a partition that the restore never heard of goes by the lower count too, since its epoch follows from that.

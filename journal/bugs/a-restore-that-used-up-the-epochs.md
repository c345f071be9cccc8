# A second restore used up the leader epochs

**How it showed.** A restore with `--skip-missing` gave up a revival of each of 48 shards. The next copy had its claim and its seals, but not its snapshot. A restore from that began at leader epoch 2,432,696,321. Clients have 31 bits, so they would never have seen it rise again.

**Cause.** The first restore raised every shard's incarnation by 48. The second took that for 48 revivals of each, and skipped 2,304.

**Fix.** If a restore is among what is given up, the rise that all shards share counts once. No fewer revivals are skipped than the segments name.

**Test.** `a_second_restore_does_not_count_the_revivals_of_the_first_once_for_each_shard`.

**Cost.** After such a restore, revivals that no segment names count as one if every shard that was heard of had one. That is too few only for a partition that moved from one to the next, so [offsets are still skipped for each](revivals-that-looked-like-a-restore.md).

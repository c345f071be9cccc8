# Before version 4, one revival that a copy lacked had its offsets used again

**How it showed.** As [at version 4](a-copy-older-than-a-revival.md), in a cluster of version 3. After `weir restore --skip-missing`, ten records got the offsets from 4,294,967,306 on, which a revived shard had given out.

**Cause.** That fix is a field in the claim, which earlier versions do not have.

**Fix.** At those versions the restore acts the seven disasters out. It archives a claim and a resumption for each, and then its last claim. The archive is then just as if an operator had restored and resumed seven times, so no format changes. The first claim fences the old cluster, and no broker is given any generation but the last.

To make the holes in the restore's snapshot alone was tried first. It cured the case, but without that snapshot the archive could not be replayed, even with `--skip-missing`.

**Tests.** `test_a_copy_that_is_older_than_a_revival_uses_no_offset_again[third]`, and `crates/storage/archive/tests/archive/before_version_4.rs`.

**Cost.** Fourteen more small segments, which are never pruned, and the generation rises by eight. Each try uses up as many as 8 of the 2,048 incarnations, as at version 4.

**Still open.** Seven of the eight holes are there before `weir resume`, so the latest offset no longer says where the records end (C5 of tests/PROMISES.md). These versions have no way to put a hole off, and to use an offset again is worse.
`the_latest_offset_says_where_the_records_end_until_a_copy_of_version_3_is_resumed` is expected to fail.

By reading, a copy that has only the first claim of such a restore leads the next to the same offsets, since that claim looks like any other.

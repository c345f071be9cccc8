# Before version 4, one revival that a copy lacks had its offsets used again

**How it showed.** As [at version 4](a-copy-older-than-a-revival.md), in a cluster of version 3. After `weir restore --skip-missing`, ten records got the offsets from 4,294,967,306 on, which a revived shard had given out.

**Cause.** That fix is a field in the claim, which earlier versions do not have. In those, a hole cannot be put off until the resumption.

**Two cures were built, and neither was kept.** Both cured the case.

The first made the holes in the restore's snapshot alone. Without that snapshot the archive could not be replayed, even with `--skip-missing`.

The second acted seven disasters out: the restore archived a claim and a resumption for each, and then its last claim. That needs no new format. Three older builds read such an archive, and restored from it and ran on it.
But seven of the eight holes were then there before `weir resume`, after every such restore, even if nothing was missing. So the latest offset lay seven times 2³² past the last record, against C5 of tests/PROMISES.md.

That cost records. [The steps for a cluster that was restored from](../../docs/disasters.md#a-cluster-that-was-restored-from) read the old cluster from the new one's latest offset, and then stop it.
In a run, the old cluster had 182 records, of which 100 were sealed. `weir consume --from`, with an offset past those holes, printed none of the other 82, and succeeded. On the new cluster `--from -5` printed nothing either, so the true end was hard to find.
Whoever sends again from a partition's latest offset would be misled in the same way.

The reuse needs a revival of which nothing has reached the copy, and an operator can see to it that something has. The loss needs only an old cluster that is still there. So the old bug was not the worse, and the cure was undone.
To have brokers hide those holes until the resumption was not built. It would change a shard's floor at a version that is frozen, and older builds would not do it.

**Fix.** A restore leaves no broker of the old cluster, so nothing holds it to the old version. The claim of a restore from a copy now raises the catalog to version 4, and then skips as any such claim does. The restore says so, with `--dry-run` too.

**Tests.** `a_copy_of_version_3_that_is_older_than_a_revival_uses_no_offset_again`, and `tests/upgrading/test_oldest.py` with the previous build. `the_latest_offset_says_where_the_records_end_until_a_copy_of_version_3_is_resumed` guards against the second cure.

**Cost.** A cluster that is restored with `--skip-missing` in the middle of an upgrade cannot be rolled back. A plain restore keeps its version.

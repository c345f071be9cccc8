# Old disks that had their marks acknowledged at sealed offsets

**Who found it.** The independent tester of disks.

**How it showed.** Three brokers were started on folders that they had left behind. With offsets up to 1099 sealed, a new record got 112, long after the status had said that the archive had gone on.

**Cause.** A broker with a proof of its disk never asked the archive. But a proof shows only that the disk is as that broker left it.

**Fix.** Every start asks the archive. The first attempt had only the catalog's elected leader ask. That one stopped, and the shard's leader went on.
The second stopped every broker that lacked a segment, and so also one that had only been away while the catalog lost its majority. Now a disk with a proof stops only if it still lacks the segment after catching up with a leader.

**Cost.** A GET and a listing at each start. A broker with a proof does not wait for the answer, so old disks still acknowledge until the bucket has given it.

**Tests.** `test_old_disks_that_have_their_marks_stop_once_they_have_seen_the_bucket`.

The independent tester of this change showed what the last step leaves open: a shard's old majority acknowledges for as long as the catalog has no leader.
So a broker whose catalog stays behind the archive now reads the archive's own catalog, and a shard's leader steps down if its log ends before the history that is recorded there. A sound leader has applied every such cut, so one that only lags goes on.
That costs such a start one reading of the archive. The test is `test_old_disks_with_their_marks_reuse_no_offset_while_the_catalog_has_no_leader`.

# A late segment hid a late object from a restore

**How it showed.** Random copies of a bucket were made, each key as it had been at some moment of the last seconds. After `weir restore --skip-missing`, one in a hundred had readers stuck at an object that was not there.

**Cause.** Objects were looked for from the last snapshot but one, as far as the first missing segment. If that came before the newest snapshot, the restore began from the snapshot, and nobody had looked for what was sealed in between.

**Fix.** What the snapshot names beyond the gap is looked for too, also below new index objects. If some is late, the restore goes back to the gap.
A revival that the gap has hidden is [skipped](a-revival-that-only-a-snapshot-showed.md). And a partition that begins after its late first object does so from either snapshot.

**Tests.** `a_late_segment_before_the_newest_snapshot_hides_no_late_object`, and the two that follow it in `crates/storage/archive/tests/archive/incomplete.rs`.

**Cost.** `--skip-missing` reads each index object that is newer than the last snapshot but one.

**What a copy cannot show.** The tests of both of these are in `early_deletions.rs`. If a deletion's segment is late, and its deletions overtake that of the partition's first object, the copy is just like one in which those objects are late. The restore then goes back further than it need, and says how far. [Other partitions have since been spared](an-object-that-one-partition-lacked.md).
To take them for deleted once the partition's first object had been was tried. That dropped records which had arrived, and which the restore's times said it had kept.

The deletion of an object that is older than the last snapshot but one may overtake its segment too, and readers then stick there. If the newest snapshot shows it, [that is heeded](a-deletion-that-only-a-snapshot-showed.md).
If not, the copy is byte for byte a bucket that has lost those objects, which is how the test makes it, so no rule is right for both.
To find them all, the restore would have to look for every object of the history. To pass over those at a partition's start would also hide objects that were lost, and could be put back (P2). [That was tried](a-deletion-that-overtook-its-segment.md).

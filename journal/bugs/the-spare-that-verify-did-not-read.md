# `weir verify` did not read the archive's spare

**How it showed.** The independent tester of the operator's tools removed or damaged segments from before the newest snapshot, and `weir verify` passed. A restore needs those if that snapshot is damaged.

**Cause.** It read only what a restore reads first.

**Fix.** It also reads the second newest snapshot and the segments between the two, unless an era begins between them, and names one that is damaged.

**Not taken.** One that is missing is not named. If a snapshot lands late, the cluster may prune the spare while a sound copy of the bucket is being made.

**No bug.** It still passes when the only snapshot is removed. No segment is pruned before there are two, so the archive is whole, and is just as it was before that snapshot was written.

**Test.** `what_stands_in_for_the_newest_snapshot_is_checked_too`.

**Cost.** About 512 more small reads, 16 at a time.

## A missing spare

The promises say that `weir verify` reports what the bucket has lost, so the developer who went through the open leads took this up again. It now says that the spare is missing, and has `lacks_its_spare` in its JSON.
It still exits with 0, since a restore finds every record, and a sound copy can look the same. That costs one more listing when something is missing. The test is `a_missing_spare_is_reported_though_a_restore_would_succeed`.

**A regression.** The independent tester of the clock fix removed one of the spare's segments and damaged a later one, and `weir verify` exited with 0. The check stopped at the first missing segment, which counts as no problem. It now reads on past those, as it did before. The test is `a_missing_segment_of_the_spare_hides_no_damaged_one`.

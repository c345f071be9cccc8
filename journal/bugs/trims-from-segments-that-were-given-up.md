# A restore took trims from the segments that it gave up

The independent tester of backups found it.

**How it showed.** A copy lacked one segment of the archive, and had later ones. After `weir restore --skip-missing`, 5 of 6 orders were neither in the input, which an exactly-once copier had trimmed behind itself, nor in its output. A topic with `retention.bytes` came back empty. Every object was in the copy.

**Cause.** The catalog stopped at the gap, and then took its log starts from the segments after it, in case their deletions had arrived. So it kept a trim, and dropped the seals that had made it safe. That reason was older than `backup.window`, for which those objects now stay.

**Fix.** A start rises only as far as an old object is missing that the lost cluster released (`late_releases.rs`), and the report names those offsets. A recent object that is missing leaves a hole as any other does, so it costs no record before it.

**Cost.** Records that were trimmed or purged in the segments that are given up come back, so repeat such a trim. The restore asks for one byte of each old object that they released. No format changes.

**What that leaves.** A trim in a segment that is restored still stands, though the copy may lack the output behind it. To undo it, the restore would have to lower a start, and find the records again in the revisions from before any erasure or regrouping. That was not built.
`test_a_copy_that_lacks_a_transactions_output_keeps_the_input_that_was_trimmed_behind_it` is expected to fail.

**Test.** `going_back_to_before_a_trim_or_a_purge_keeps_every_record_whose_object_is_there`.

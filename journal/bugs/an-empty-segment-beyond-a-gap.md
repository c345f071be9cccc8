# An empty segment beyond a gap kept a broker from starting on a full disk

**How it showed.** It was found by reading, and then by a test. A process died as it made a segment, and the log later shrank to a lower `log.capacity`. With the disk full, the next start failed.

**Cause.** A start skipped the empty file, but gave every number before it a place, and had to allocate those that the log had given up.

**Fix.** The log ends at its last segment that is not empty. That one is synced when it is opened, like any other: at first it was not, which `test_every_step_is_synced_before_anything_counts_on_it` showed.

**Test.** `a_segment_that_was_left_empty_keeps_no_shrunken_log_from_starting_on_a_full_disk`.

**Cost.** None.

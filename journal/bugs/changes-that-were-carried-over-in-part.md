# Changes that were carried over in part

**How it showed.** It was found by reading. A catalog that had made over 1,024 changes after [an unused claim](a-claim-that-nobody-used.md) archived them in several segments. If the revival was interrupted between two, the rest were lost.

**Cause.** The next try took the first of those segments for the work of a revived catalog, over which nothing is carried.

**Fix.** All go into one segment.

**Test.** `more_changes_than_a_segment_takes_are_carried_over_in_one_step`.

**Cost.** That one PUT may be of up to 16 MiB.

# After an interrupted growth, a single broker called its current disk old

**Who found it.** The independent tester of the operator's tools.

**How it showed.** `weir grow` was killed over a slow bucket, and the broker was started again. In about one run of five it served nobody, and advised a revival.

**Cause.** The broker had stopped between writing a segment and logging that. The growth then archived the rest of its backlog. So the archive was two segments ahead, which was taken for proof of an old disk.

**Fix.** A single broker is content with a later segment that holds only commands from its own backlog. A disk that lacks any archived command still stops.

**Cost.** None.

**Test.** `a_single_broker_has_all_that_an_interrupted_growth_archived_for_it`.

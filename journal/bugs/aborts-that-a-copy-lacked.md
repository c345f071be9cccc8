# Aborts that a copy lacked

The independent auditor found it. After a restore from a copy that lacked one data object, aborted records were read as committed.

**Cause.** An abort is listed in the object that has its marker. The restore made a gap of that object's offsets, and the earlier records then had no abort.

**Fix.** The index still says how far back the lost list reached. The restore reads the records from there to the gap, and writes an abort marker for each transaction that is still open.
The markers take the gap's first offsets, in an object like any other, so no format changes. Giving those earlier offsets up would have been simpler, but would lose plain and committed records among them.

**Test.** `test_a_restore_from_a_copy_that_lacks_an_aborts_marker_shows_no_aborted_record`.

**Cost.** A committed transaction that began after an aborted one, and was open at the gap, is aborted too. If more transactions are open than the gap has offsets, only the oldest get a marker.

The independent tester of this change showed the first cost on real processes, and that a partition whose last object is missing gets no marker at all. [Both are fixed](markers-that-a-restore-made-up.md).

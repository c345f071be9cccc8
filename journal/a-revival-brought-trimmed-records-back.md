# A revival brought trimmed records back

The independent tester of the operator's tools found it. Records that had been trimmed were read again after a revival.

**Cause.** The survivor had crashed before it knew that they were committed. A revival moves such records past its hole, and so above the log start.

**Fix.** From cluster version 6 the survivor leaves out each such batch that lies wholly below the log start, and the catalog widens the hole by as much.
No retry is taken for such a batch, because the trimmed offsets may have held other records.

**What failed.** Moving the log start past the hole would also cure a batch that was trimmed in part. But a consumer at the old start would then be out of range, and could skip records.
So a batch that was trimmed in part still comes back whole.

**Tests.** `test_a_revival_brings_no_trimmed_record_back` and `a_revivals_hole_takes_in_the_trimmed_records_that_its_survivor_left_out`.

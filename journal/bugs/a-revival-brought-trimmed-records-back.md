# A revival brought trimmed records back

The independent tester of the operator's tools found it. Records that had been trimmed were read again after a revival.

**Cause.** The survivor had crashed before it knew that they were committed. A revival moves such records past its hole, and so above the log start.

**Fix.** From cluster version 6 the survivor leaves out each such batch that lies wholly below the log start, and the catalog widens the hole by as much.
No retry is taken for such a batch, because the trimmed offsets may have held other records.

**What failed.** Moving the log start past the hole would also cure a batch that was trimmed in part. But a consumer at the old start would then be out of range, and could skip records.
So at first a batch that was trimmed in part still came back whole.

**The rest.** The survivor now builds a new batch of that one's remaining records, with the same compression and producer.
It costs one batch for each partition, on a thread that is not the shard's.

**Tests.** `test_a_revival_brings_no_trimmed_record_back`, `a_trimmed_batch_is_the_one_that_its_last_records_would_have_made` and `a_revivals_hole_takes_in_the_trimmed_records_that_its_survivor_left_out`.

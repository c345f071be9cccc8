# Markers that a restore made up

The independent tester of [the first fix](aborts-that-a-copy-lacked.md) found it. After a restore from a copy, aborted records were read if the missing object was their partition's last.
Half of another, committed transaction was hidden if it spanned the gap. The tester of the operator's tools added two ways for a needless marker to show aborted records: it took another's place in a narrow gap, or ended a later abort early for Java.
The report named nobody, and left out the offsets that the made-up markers took.

**Cause.** The restore went by the records alone, which do not say where a transaction begins or how it ended. A partition that only ends earlier has no gap for a marker, and its donor had already ended the part.

**Fix.** The restore reads the checkpoints on both sides of each loss, and every shard's last. The one before names the open transactions, and the others say which were committed or stayed open. So do the later lists of aborts.
Only the rest are aborted, and their ids are reported, also by a dry run. At a partition's end they get their parts back instead, and the cluster decides those like any others.
A stand-in also keeps its open parts across a hole. It used to drop them, which showed their records as committed.

**Tests.** `test_a_restore_from_a_copy_that_lacks_a_partitions_last_marker_shows_no_aborted_record`, `test_a_restore_from_a_copy_keeps_a_transaction_that_spans_anothers_lost_abort`
and `test_a_restore_from_a_copy_names_the_transaction_that_it_aborts_and_every_lost_offset`.

**Cost.** A restore from an incomplete copy reads up to eight more checkpoints for each range that it lacks. If those are missing too, or are of an earlier era, it aborts what is in doubt, as before.

**A second reader** found no cure for that. A stored batch does not bear its transaction's number, and a classic producer keeps its epoch and its sequence through a marker.
So a debit, a lost abort and a committed credit leave the same records as one transaction around another's lost abort. The commit's marker numbers only its own transaction, not the debit's.

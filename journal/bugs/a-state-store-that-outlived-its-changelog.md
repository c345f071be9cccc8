# Kafka Streams trusted a store that had outlived its changelog

**Found by** the independent tester who ran a cluster by the manual for a week.

**How it showed.** An exactly-once application counted 150 records. A restore lost the output, the changelog and the offsets of the last 50. The operator stopped it, resumed and started it as the runbook said, and it counted 200.

**Cause.** At a clean close Streams notes the changelog's offset beside its store. That offset now lay inside the hole. Weir leads every consumer out of a hole without an error, so Streams took its store for current, while its group had gone back.

**Fix.** There are two parts.

- A fetch from inside a hole gets OFFSET_OUT_OF_RANGE if it comes from Streams' restore consumer. Streams then wipes the store and reads its changelog again, as after a truncation on Kafka. A reader that holds only kept records never stands inside a hole.
- The runbook, the status and `weir resume` say to delete the local state of every exactly-once application.

The first part is a guess about a client, by the end of its client id, which Streams does not let an application set. It is needed because the error would send an ordinary consumer to the end, and because a step that is forgotten gives a wrong count in silence.
It cannot replace the second. Other frameworks keep state too, Streams stops altogether if a global store's consumer gets that error, and a transaction that the disaster aborts can leave its updates in a store whose offset lies before the hole.

**Cost.** Such a store is rebuilt from its whole changelog.

**Test.** `test_streams_counts_each_record_once_after_a_restore_has_lost_its_last_output`, with the state folder deleted and kept.

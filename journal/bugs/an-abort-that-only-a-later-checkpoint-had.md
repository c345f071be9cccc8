# An aborted record was read after a restore from a copy

The independent tester of backups found it, in 2 of about 70 random copies.

**How it showed.** A transaction was open at a partition's restored end, and the copy had only a checkpoint from after its abort. Readers of committed records got its record, and the restore said nothing.

**Cause.** With no checkpoint before the end and no lost object, the search for open transactions began at the end, and read nothing. A second search, in the stand-in, began at the later donor's end.

**Fix.** There is [one search](../the-moment-of-a-restore.md) now. Unless a checkpoint and the index account for the end, it reads back for at least the longest transaction. What it finds open, and no checkpoint has, is undecided.

**Cost.** A dry run reads those records too.

**Test.** `test_no_aborted_record_is_read_if_a_copy_has_only_a_checkpoint_from_after_its_abort`.

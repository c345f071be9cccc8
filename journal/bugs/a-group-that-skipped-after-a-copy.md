# After a restore from a copy, an exactly-once group skipped input

The independent tester of backups found it.

**How it showed.** A copier that was restarted by the runbook never copied order 2 of 14, whose output was in an object that the copy lacked. If it lacked only a segment and a checkpoint, 9 orders were skipped. The report called the group's offset safe.

**Cause.** Fallbacks reach back only until every shard has sealed, which says nothing of a copy. And they were taken from the newest checkpoint in the bucket, however far beyond the restored records that was.

**Fix.** The [donor](../the-moment-of-a-restore.md) is now of the restored moment or earlier. From there the restore reads back through each shard's checkpoints, to one from before the first seal with a lost object, and gives each group the lowest of their fallbacks (`lost_outputs.rs`).
Where one of those is missing, each offset in a transactional input that changed in its time goes back too, and so does the shard's time.

**Cost.** Any missing object takes such groups back by up to `backup.window`, though it may hold none of their output. If the copy has no earlier checkpoint of their shard, all groups in those topics go to the log start. No format changes.

**Test.** `test_a_group_goes_back_to_before_any_output_that_a_copy_lacks`.

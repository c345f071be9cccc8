# A restore from a copy left a group in two shards

**How it showed.** A copy lacked a data object that was sealed just after `weir add-shards`, and shard 0's checkpoints from then on. After `weir restore --skip-missing`, a group that had begun on the new shard had no offsets. It committed, and was then listed twice.

**Cause.** The restored catalog had the new shard but not the split, and shard 0 had not either. So requests went to shard 0, where the group began again, and the next split kept it there. But the new shard's stand-in had the group too.
[The rule for such groups](a-group-out-of-reach-after-a-restore.md) knew only of splits that the catalog had.

**Fix.** Every stand-in leaves out each group whose name stays on an earlier shard, going by the newer of each shard's two splits: the catalog's, and that of the checkpoint which the shard will begin with.

**Test.** `a_group_is_restored_only_on_the_shard_that_its_requests_reach`.

**Cost.** Such a group began after the restore's times, and loses its offsets, as the command says it may. Before, it got them back with the next split, unless it had committed by then.
The restore reads the earlier shards' checkpoints once more. No format changes.

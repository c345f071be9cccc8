# The backup window: one wait before every deletion

**The problem.** A backup that listed the bucket and copied it 30 s later had no checkpoint, since each is deleted about 10 s after the next seal. Every group lost its offsets.
A longer copy also lost segments and snapshots. And a deletion could reach a replica before the segment that explained it, which left readers stuck.

**The rule.** Deletion goes by the *horizon*, a catalog that was archived at least `backup.window` ago. So whatever the archive named when a copy began is there until the copy ends.

| where the wait is kept | result |
|---|---|
| In the leader's memory | Each change of leader begins it again. A cluster that restarts hourly never erases anything. |
| In each object's date | That says when it was written, and not when it was released. |
| In the catalog, as dated log starts | It needs a new command and format, and 16 more numbers for each partition on every broker. |
| In the archive's snapshots | An idle cluster writes none, and a snapshot has no date. |
| In dated copies of the catalog under `horizons/` | Chosen. It needs no new format. Earlier builds and `weir verify` list only other folders. |

**Cost,** by arithmetic. A catalog is written 16 times in a window, if it has changed. At 90 days and 4,000 partitions that is 25 MB every 7.5 minutes, 450 MB in the bucket, and 68 MB in the leader's memory.
Two more hours of records are 0.1% of 90 days. Two hours of checkpoints stay too. Erasure takes up to 2¼ hours longer, also after a purge: an exception would leave a copy that names missing objects.

**A copy that takes the archive last** names an hour of objects that it lacks. A restore used to look only at those since the last snapshot but one, which is minutes at full load.
It now looks back for one window, and unfolds the index only from the first missing object on. Such a copy needs `--skip-missing`, and each shard still has all until the copy began.

**`weir dev`** waits for 30 chore intervals, which is five minutes, so that a laptop gets its disk back.

**Tests.** `a_copy_that_takes_an_hour_restores_to_a_moment_within_it`, in five orders of copying, and `objects_stay_for_the_backup_window_and_then_go_however_often_the_leader_changes`.

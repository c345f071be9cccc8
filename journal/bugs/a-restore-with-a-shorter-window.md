# A restore went by its own backup window, and not by the cluster's

**Who found it.** The independent tester of the operator's tools, by reading. A test of the archive then showed it. It was not run on real processes.

**How it showed.** A cluster had a window of two hours, and its copy took one, with the archive last. A restore whose settings said ten minutes gave up the groups' offsets, though the copy had a checkpoint with them.
By reading, it also overlooks missing objects from before its own window, so a shard's time can be too late.

**Cause.** The restore looks back for one `backup.window`, which it took from the new machine's settings. The archive does not store the cluster's.

**Fix.** It also looks back as far as the oldest dated catalog under `horizons/`, which is one of the cluster's own windows old. That needs no new format.
Only the newest 32 count, which is two windows' worth. A copy that no deletion reaches has them all, and the restore would otherwise read its whole history.
So the restore's own setting still decides if the copy lacks that folder, or if the catalog changed its leader over 16 times in one window.

**Cost.** One listing. A restore from a copy that no deletion reaches looks back for two windows.

**Test.** `a_restore_with_a_shorter_backup_window_than_its_cluster_had_loses_no_more`.

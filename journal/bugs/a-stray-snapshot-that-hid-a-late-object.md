# Another cluster's snapshot hid a late object

**How it showed.** In a unit test. The newest snapshot but one was of the cluster that had the prefix before, and the newest named an object that had not arrived. `--skip-missing` succeeded, and readers stuck at that object.

**Cause.** The stray [was noticed](a-restore-that-obeyed-a-stranger.md), but that error was taken to mean that there was nothing to go back from.

**Fix.** It is refused by name, like any other.

**Test.** `another_clusters_snapshot_is_named_though_it_is_not_the_newest`.

**Cost.** The operator must remove it, even if nothing is late.

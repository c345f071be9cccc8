# A check passed a restored backup without reading it

The independent tester of backups found it.

**How it showed.** `weir verify --progress-file` found a loss, and kept its file. A backup with a damaged object was put back and restored, and the same command then passed.

**Cause.** The file told buckets apart only by their place and their cluster.

**Fix.** It has the catalog's generation too, and the check begins afresh in another.

**Cost.** A check that spans a restore reads everything again. Nothing shows that a backup was put back until it is restored.

**Test.** `a_check_does_not_go_on_from_before_a_restore`.

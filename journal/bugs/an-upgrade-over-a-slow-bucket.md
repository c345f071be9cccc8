# An old cluster could not finish its upgrade over a slow bucket

**Who found it.** The [review of fixed deadlines](holding-every-deadline-against-a-slow-bucket.md).

**How it showed.** The cluster had been founded before version 4, and every request to its bucket took 2 s. `weir upgrade finish` timed out, and said that no broker answers.

**Cause.** The broker checks that the archive's snapshot is not too old. For that it rebuilt the whole catalog from the archive, and the command waited 5 s.

**Fix.** The check reads only the snapshot, which takes two requests. The command waits 20 s.

**Test.** `test_a_cluster_at_version_4_is_refused_until_its_logs_and_its_archive_have_a_snapshot_of_that` now finishes over such a bucket.

**Cost.** That check no longer notices a damaged segment. It never ran in younger clusters, and `weir verify` finds one.

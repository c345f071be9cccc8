# A restored log that began at the wrong index

**How it showed.** In a cluster that had been revived and later restored, two damaged checkpoints cost the catalog its majority, though the third was whole.

**Cause.** A log whose checkpoint is damaged tells its incarnation by its indexes. A restore keeps the incarnation, but began the log at index 1. So both brokers took their logs for those of an earlier one, and dropped them.

**Fix.** Every first log begins at its incarnation's first index and term. A cluster that an earlier build restored keeps its indexes, until its catalog is next revived or restored, and that is still a known issue: `test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored`. To cure it, each disk would have to store its log's incarnation outside the checkpoint.

**Test.** `test_two_damaged_checkpoints_of_a_restored_catalog_are_repaired`.

**Cost.** None. Every build reads such a log, since a revived one is the same.

# A restore ended a cluster that had just been grown

**Who found it.** The independent tester of the operator's tools.

**How it showed.** Between `weir grow` and the brokers' start, a restore succeeded without `--accept-data-loss`.

**Cause.** Only the newest generation's heartbeats counted, and a growth begins a generation on the same logs.

**Fix.** While the archive ends with a growth, the generation before counts too.

**Cost.** Nothing.

**Tests.** `test_a_cluster_that_has_just_been_grown_is_not_restored_over`.

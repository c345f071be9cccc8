# An abort that needed a producer id

The developer of [the old cluster's aborts](an-old-cluster-hid-its-last-records.md) noted it. `weir transaction abort` failed on a cluster that had been restored from, so its operator had to wait for each timeout.

**Cause.** The command aborted by starting a new producer. Such a cluster logs no start, and its catalog gives out no more producer ids.

**Fix.** The command first sends the producer's own abort, and then fences it. If only the second step fails, it says so.
Letting the old cluster log starts was tried first, and failed at a broker that had restarted, and so had no ids left.

**Test.** `test_an_operator_aborts_a_transaction_on_a_cluster_that_was_restored_from`.

**Cost.** On such a cluster the command returned only after its timeout, [until it was told why it waits](an-abort-that-waited-in-vain.md).

# A grown cluster refused moves while one broker was down

**Found by** the independent tester of the operator's tools.

**How it showed.** After `weir grow`, with one broker of three down, `weir move` said that a shard which took writes lacked replicas.

**Cause.** `View::has_voters` went by the voters that the log began with, or else by those in sync.

**Fix.** It also goes by the voters that the replicas report.

**Test.** `test_a_cluster_that_has_grown_moves_a_partition_while_one_broker_is_down`.

**Cost.** None.

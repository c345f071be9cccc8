# More shards were accepted than the brokers could carry

**How it showed.** `weir add-shards --total 1024` was accepted by three brokers on eight cores. Idle, they then used three to five of those, and in two of four runs hundreds of shards lost their leaders again and again.
Shards cannot be removed. With 512 no shard needed a second election.

**Cause.** Every replica costs heartbeats, and the only bound was on the cluster's shards, whatever its size.

**Fix.** `weir add-shards` and `weir found` refuse more than 512 replicas for each broker that would get some. That is checked before anything is proposed, so no log is applied differently.

**Test.** `test_more_shards_than_the_brokers_can_carry_are_refused`.

**Cost.** 1,024 shards need six brokers. The bound is what was seen to work on one kind of machine. Drains and repairs are not held to it, since a replica that is missing is worse.

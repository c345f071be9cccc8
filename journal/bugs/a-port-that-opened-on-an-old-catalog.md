# A port that opened on an old catalog

**Found by** the independent tester of upgrades.

**How it showed.** For some milliseconds after a restart, a broker called a new topic unknown, and `weir consume` left out added partitions and succeeded.

**Cause.** A disk with a proof counted as caught up at its own old commit.

**Fix.** The port stays closed until the broker has the version of the catalog that was the newest when it first heard the leader. It waits a second for a leader, and three for that version, since its shards may need it while the catalog is out of reach. A broker that has been elected to lead a shard does not wait, since clients are sent to it.

**Cost.** The port opens up to a second later if the catalog has no leader.

**Test.** `test_a_restarted_broker_opens_its_port_only_with_the_topics_that_came_meanwhile`.

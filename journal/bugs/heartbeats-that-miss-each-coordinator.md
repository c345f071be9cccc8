# franz-go's heartbeats miss one coordinator after another

**How it showed.** A group's coordinator was killed and restarted every ten seconds or so, with sessions of 15 s. In about one round in fourteen a KIP-848 group rebalanced,
even once librdkafka [kept its coordinator](a-commit-that-drops-every-coordinator.md). It looked like a fault of the member that gave up a partition. But that one had just been lent it.

**Cause,** by franz-go's debug log (1.22). Its heartbeats keep to a coordinator that refuses connections, and back off until they are 5 s apart. Each then went to a broker that had just
died or handed over. Its commits meanwhile looked the coordinator up, and reached it. But only a heartbeat counted as having come, so the member's session [ran on from one coordinator to the next](../sessions-across-coordinators.md), and ended.

**Fix.** A member's commit shows a new coordinator that it has come, as in a classic group. That renews its session once under each coordinator. From then on only heartbeats do. No format changes.

**Cost.** A member that commits and never beats keeps its partitions for as long as each coordinator is replaced within a session, as in Kafka. A member that has nothing to commit is not helped:
it is put out once coordinators have waited for it for a whole session, 45 s by default.

**Test.** `a_consumer_whose_heartbeats_miss_each_coordinator_keeps_its_place_while_its_commits_arrive`. Rounds with a rebalance: 8 of 69 with neither fix, 5 of 64 with the one for librdkafka, and 0 of 105 with both.

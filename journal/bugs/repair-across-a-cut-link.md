# One cut link kept a lost replica from being rebuilt

**How it showed.** A broker died, and the shard's leader could not reach the spare. The shard stayed at two copies until the link was mended.

**Cause.** Only the leader feeds a new replica, and nothing moved the lead for that.

**Fix.** A leader that has for 10 s been cut off from a newcomer transfers to a voter that reaches it, and every other replica that the leader does (`shard-machine/placement.rs`).

**Why it does not swing.** The voter must pass the same test as a preferred leader, so no rule about disks, buckets, limping or the catalog takes the lead from it again.
And no leader hands back to a preferred one that reaches only some of the replicas that it reaches itself. That is [the same strict order](cut-from-the-catalogs-leader.md) as the catalog's.

**Test.** `test_a_replica_is_rebuilt_while_one_link_is_cut`, and in the simulator `a_replica_is_rebuilt_on_a_broker_that_its_leader_cannot_reach`.

**Cost.** While a link is cut, a stand-in may keep a lead that it would have handed back, and so carry more than its share. It waits for cluster version 4.

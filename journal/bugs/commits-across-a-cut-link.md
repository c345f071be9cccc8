# One cut link stopped most groups' commits

**How it showed.** Three brokers, and the link between two of them cut. Every log kept its leader, and every partition was written and read. But 7 of 12 groups got error 14 for the partitions across the cut, for as long as it lasted.

**Cause.** A commit is checked against its partition's end. The coordinator asked the partition's leader, and its own broker's replica, which that leader feeds. Both lay behind the cut.

**Fix.** Each heartbeat says whom its broker *reaches*: it hears them, and they hear it (`machine/links.rs`). If the coordinator does not reach the leader, or has waited 200 ms, it also asks through a broker that reaches both. The answer comes back the same way.
It is still the leader's, confirmed by a quorum after the question arrived, so it serves for a refusal and for a reset. A follower's answer would not have.

Raft's messages are never passed on. That would hide a cut altogether, but it would double a third broker's traffic, and let a process be heard that its peers have turned away.

**Test.** `test_every_group_commits_while_one_link_is_cut`, and in the simulator `every_group_commits_while_one_link_of_three_is_cut`.

**Cost.** A new message and two lists in the heartbeat, from cluster version 4. Such commits are refused retriably for the first 3 s of a cut, and then take two more hops.

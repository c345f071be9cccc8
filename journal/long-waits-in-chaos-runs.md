# Long waits in chaos runs

Every claim held in these runs. [One more wait](bugs/a-reset-that-a-thin-link-lost.md) was Weir's fault.

**"Progress took 45.0 s" is the harness** (seed 140504). The nemesis does not ask a broker that its fault has put out of action, and so waits out its time if that broker goes on leading.
One with a full disk rightly does while it has over half the quota of the others, and one with a slow disk did on a very busy machine. The other probes' writes to its partitions were never 3 s apart, and the claim counts those.

**A classic group can stand still after a power cut** (seed 140501, 76 s, whose history was not kept). A librdkafka member that waits in JoinGroup sends nothing, so it never learns that its coordinator's machine has forgotten the connection.
With the power cut during a rebalance, three members stood for 39, 54 and 76 s, each until the harness replaced it, as it does every 20 to 100 s. No broker can tell them. So a run with `--machines` can break *groups go on*, whose limit is 80 s.
`scripts/test chaos` cuts no power and limps no client's link. Its classic librdkafka groups used at most 4 s of the 80, and progress under 5 s of the 45.

**The freight's group of KIP-848 comes nearest to a limit.** In `scripts/test chaos` it used 75 to 78 s of 105 in four runs. With one fault drawn out by 13 s it used 102, and by 25 s, 110.
Its member had died 42 s before the first change of coordinator, and was put out 66 s after that. [The documents](../docs/groups.md#when-the-coordinator-changes) count two sessions from that change, and the limit of 105 s counted them from the last commit.

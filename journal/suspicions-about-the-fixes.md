# Suspicions about the fixes of cluster version 4

Each fix was attacked by somebody who had not written it. What was reproduced is fixed, or is among the README's
[known issues](../README.md#known-issues). These were only read in the code. Each is to be reproduced or refuted.

| where | what might happen |
|---|---|
| a broker that is cut off | It takes a proxy that accepts connections for a dead peer as proof that the peer runs, and it probes only the main listener. |
| [a power cut after a drain](a-hint-that-was-never-written.md) | Only the leader's disk is known to show a shard's former voter as removed. If that disk is lost in a power cut, before a follower has heard of the commit, the shard may wait for the retired broker. |
| [the catalog's room for a lack](a-hand-over-without-room.md) | Its limit is set at housekeeping and when the log reports, but each grant to a shard works out afresh what to leave it. A shard that renews in between can be granted room that the catalog still holds. `Quotas` alone, with no report between renewals, gave out 1.19 times the room after one and 1.5 times after four. If both spent it within 50 ms, a full log might end its broker. To call `share_with_catalog` after each grant should close that. |
| [a hand-over](a-hand-over-without-room.md) beyond the catalog's share | Any move may take 8,192 producers along, however short the disk. With a log of 1 MiB on half as much disk, a partition with 6,000 stayed down in the middle of its move. A log has 16 MiB at least, so it would take a disk of a few MiB, or the least log and the largest rows. |

# Suspicions about the fixes of cluster version 4

Each fix was attacked by somebody who had not written it. What was reproduced is fixed, or is among the README's
[known issues](../README.md#known-issues). These were only read in the code. Each is to be reproduced or refuted.

| where | what might happen |
|---|---|
| a broker that is cut off | It takes a proxy that accepts connections for a dead peer as proof that the peer runs, and it probes only the main listener. |
| [a power cut after a drain](a-hint-that-was-never-written.md) | Only the leader's disk is known to show a shard's former voter as removed. If that disk is lost in a power cut, before a follower has heard of the commit, the shard may wait for the retired broker. |

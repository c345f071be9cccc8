# Suspicions about the fixes of cluster version 4

Each fix was attacked by somebody who had not written it. What was reproduced is fixed, or is among the README's
[known issues](../README.md#known-issues). These were only read in the code. Each is to be reproduced or refuted.

| where | what might happen |
|---|---|
| a broker that is cut off | It takes a proxy that accepts connections for a dead peer as proof that the peer runs, and it probes only the main listener. |


**A seed that failed, where the simulator seems wrong.** `weir-sim replay 91402029 --reshaping --wild meanwhile,wrecks,snipe`, just after 89d4d085, said that a partition had forgotten a producer.
A hole does that by design, and the refusal is retriable. The oracle allows it only to producers that began before the revival was first asked for. Here the revival took five seconds, and the partition seems to have moved to the lost shard meanwhile.
The seed runs another way by now, so the oracle is unchanged.

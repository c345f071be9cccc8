# Sealing all but stopped when the way to the bucket became longer

**Who found it.** The independent tester of [the send window](../one-send-window.md), which caused it.

**How it showed.** The round trip to the bucket rose by 50 ms while brokers ran. Uploads fell to four packets in each, the log filled, and a producer of 20 MB/s got nothing. A replay whose path grew likewise got 0.2 MB/s for five minutes.

**Cause.** A connection may have twice what it carries in its shortest round trip on its way. The kernel remembers that shortest for five minutes. Once the true one is over twice as long, each round trip allows less than the last.

**Fix.** A connection that may have only a few packets on its way takes its present round trip for the shortest, as BBR does.

| the round trip that counts | uploads | the replay, MB/s | the model's near reader beside slow ones |
|---|---|---|---|
| the kernel's shortest | stop | 0.2 | well |
| the kernel's average | well in the model | not run | 2.8 of 100 MB/s, since a slow path's own queue earns it more |
| the average at up to 4 packets | well | 1.0, since it left that state before the average had caught up | well |
| **the average at up to 32 packets** | well | 7, after 8 s | well |

These are single runs of a debug build on a crowded machine. The count of packets is a new threshold.

**Test.** `an_upload_keeps_its_rate_when_its_path_becomes_longer`.

# One send window for uploads and lagging readers

Its size and its turns have [changed since](the-windows-base-delay.md).

## The problem

Two hundred replays raised the ack p99 from 76 ms to 40 s on nine machines. [Three cures](full-or-sick.md#replays-are-not-cured) had tried to notice a full link and then set a rate.
The sign was missing when readers filled the link, and false when only the way to the followers was full. And a rate does not bound a queue.

## The design

A queue is no longer than the bytes that were put into it. So the bytes in flight are bounded, always, for all that can wait. Acknowledgements then clock them to what the link has to spare.

| question | answer |
|---|---|
| What can wait? | PUTs, and answers of 4 KiB or more whose records are a second old or come from the bucket. A reader that goes on from the ends that it was just told is at the tail, whatever times its records have. |
| How large is the window? | 32 KiB or four packets, and what was acknowledged in the last 10 ms. Lost packets shorten that time, to a quarter at most. |
| Who goes next? | Four classes take turns: uploads, consumers that were at the tail, readers that began within a minute of it, and replays. |
| What of a heartbeat behind a fetch? | A lagging fetch waits for its turn before it is built, for a second at most. It then gets the answer that a quota gives, which names no partition, and keeps its place. |
| What of distant, slow, stopped or dead readers? | Their bytes count only while they may be in this link. The node's probes of its peers bound that time. |

It lies beneath TLS, and asks the kernel for `TCP_INFO` and `SIOCOUTQ` once a millisecond while anybody waits. Any other write costs one atomic load, and a large one an atomic add, where a consumer's used to take a mutex.

## What was tried

These are single runs of the tester's cases, with a debug build at a load average of 70 to 180. Three links of 20 MB/s carry producers of 6 MB/s and 200 replays. A deep queue holds 5 MB, and a shallow one 228 KB.
The figure is the median second's ack p99, which was 10 to 20 ms without replays. Before, the worst waits were 5 to 32 s.

| the window, with replays from the log | deep | shallow |
|---|---|---|
| 128 KiB and 10 ms | 0.09 s | 19 s |
| the same, with no credit for a socket that is mending a loss | 0.10 s | 19 s |
| 128 KiB and 5 ms; 2 ms | | 5.0 s; 0.07 s, but five seconds of over 1 s |
| 64 KiB and 5 ms | | 0.05 s |
| 32 KiB and 10 ms | | 0.06 s, and 1.7 s in a later build |
| 32 KiB and 5 ms | | 0.04 s, twice |
| **32 KiB and 10 ms, which losses shorten** | 0.06 s | 0.03 s, twice |

With the last, the replays read 40 of the 42 MB/s that were spare, and the tail was 0.1 s behind.

- **A fixed number of bytes** was the plan, and was only reasoned about. The 4 MiB that 2 GB/s need are 200 ms of these links, and an acknowledgement passes three. Even 128 KiB overflowed the shallow queue, as the table shows.
- **A window that overflows the queue is as bad as none.** A tenth of all packets were lost. Replication then waited for its timeouts, and the replays earned credit meanwhile.
- **Turns by who is least behind** did not bring the tail back: it was 24 s behind. Turns were given faster than answers were built, and one connection has only one answer on its way. So a turn now counts until its answer is in line, and the classes share the window itself.
- **One class for all that are under a minute behind** starved the tail beside 200 replays of the last ten seconds. So a connection that was at the tail has a class of its own.
- **The peers' TCP round trips** cannot say what the link's queue is. Delayed acknowledgements made them 16 ms behind a queue of 8.
- **A socket's shortest round trip** cannot say by itself that its reader is distant. One that connects behind the queue measures the queue, and would let it grow.
- **Counting a fixed part of a distant reader's bytes** let it send a whole round trip's worth at once. In the model of `send_window/tests.rs` that made 109 ms of queue, and left a near reader 7.5 of 100 MB/s. Counting all of them briefly gave 29 ms, and 49 MB/s.
- **Deleting the sign of a full link** was only reasoned about. Readers of the tail can get only what is committed, so where they and replication fill a link they never lag, and the producers would wait instead.
  The sign now sends those readers through the window, which does no harm when it is false. It also still spreads gathered leads, and excuses a broker from limping.

## What it meets

- **An upgrade.** Nothing that is stored or sent changes, and the window works at every cluster version.
- **A quota.** A fetch waits for the window first, and then for its quota.
- **A seal, a move and compaction.** Their PUTs have a quarter of the window at least. One that waits for it counts as standing still, so it may be hedged.
- **A slow bucket.** A turn whose records are not there within 50 ms passes on, and its reader stays at the front.
- **A transaction.** An answer is cut before its aborts are looked up.

## What is left

- A proxy on the broker's own machine acknowledges at once, so what goes through it is not bounded. Nor are PUTs through any HTTP proxy, whose sockets the library does not show.
- kafka-go takes no turns, since it would connect again after each answer without records. Its bytes are bounded all the same.
- A reader that begins over a minute behind has the share of one replay.
- Where the round trip is steadily over 10 ms longer than the shortest, the window stays near its floor.
- Only Linux is asked what is in flight, and only BBR was tried.

## On separate machines

**The questions,** written before the machines were started. One machine has hidden this bug before, since its links are modelled and its round trips are steady.

1. Does the window keep acknowledgements quick beside 200 replays on links whose round trips vary by tens of milliseconds?
2. How much do the replays still get there, and how does that depend on the queue that the window allows?

Three brokers with a third of the brief's load are the fewest that answer both, since each then has the load and the link of one of nine.

Each broker had 8 cores, and 109 MB/s went to 4,000 partitions. The replays began after 80 s and ran for 30. These are single runs in this order, and hosts took up to 2.3 of a broker's cores. The build had neither the rule for losses, nor the last rules for distant and slow readers.

| build | ack p99, ms | longest gap, ms | MB/s replayed | the slowest group's pace | elections |
|---|---|---|---|---|---|
| a window of 10 ms | 87 | 221 | 779 | 0.25 | 0 |
| 9356b53c | 323 | 2,075 | 1,145 | 0.67 | 0 |
| a window of 10 ms | 64 | 387 | 834 | 0.34 | 0 |
| a window of 20 ms | 65 | 480 | 1,125 | 0.80 | 0 |

The worst generator's p99 in a typical second was about 18 ms before the replays in the last three runs. Beside them it was about 270 ms with no window, 45 with 10 ms, and 100 with 20 ms. So 10 ms was kept.
The window's thread took 0.06 cores. Three brokers did not collapse without it, as nine had.

**So a third question remained,** also written beforehand. Does the finished window hold the run in which nine brokers collapsed, with the whole load and their leads gathered? Only those 29 machines can say.

The replays began after 120 s and ran for 60. Each row is one run, on machines of its own. The second had the trial's build again, by mistake.

| build | MB/s acknowledged, of 328 | ack p99 | longest gap | MB/s replayed | the slowest group's pace |
|---|---|---|---|---|---|
| 9356b53c | 227 | 40 s | 47 s | 2,250 | |
| the trial's window, with downloads unbounded | 328 | 67 ms | 215 ms | 1,060 | 0.11 |
| the finished window, and the bound on downloads | 328 | 83 ms | 245 ms | 669 | 0.07 |

In both, the worst generator's p99 was about the same beside the replays as before them, and at most 232 ms in any second. No lead moved for slowness meanwhile.

**The replays miss their target of 1,500 MB/s,** and the slowest groups fall far behind their pace. A bare round trip took 16 to 37 ms at p99, so the window was probably often near its floor. Which of the two windows held the last run back was not measured.

**Consumers at the tail fell 28 s behind in the last run's warm-up,** with no replay. That began in the second in which a limping broker got a shard back, and they caught up about 10 s after it had lost it again. The likely cause is the same floor, and there was no control.
The next thing to try is a longer time than 10 ms for the consumers that were at the tail, or one that follows the round trips which the window has not caused.

## On one machine, over a bucket of 20 ms

`test_200_groups_replay_within_cold_memory_and_none_is_starved` with 128 MB took 20 to 23 s with both windows, and 8 to 9 s on 9356b53c, in six runs each. We have not found which window costs that.
Its slowest replay had 0.27 to 0.41 of the mean, against 0.32 to 0.43, and the test demands 0.25. On a crowded machine each build failed it once. So that margin was thin before, and is thinner now.

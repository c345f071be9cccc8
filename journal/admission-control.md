# Admission control for floods, overload, and a new cluster's balance

All of this was measured on 20 processors that other work kept full, at a load average of 60 to 160. The generator itself was 5 to 400 ms late at p99.
So the evidence is bytes and processor time. **No latency here shows that a target is met.**

## A flood of large records

**Problem.** Records of 1 MB took the others' ack p99 from 10 ms to 23, and to 69 on four connections ([Scale](scale.md)). From the
intake to the followers' disks everything is first come, first served, and each flooding connection kept 2 MiB in that line.

**Options.** Only the last was built.

- *Partitions take turns in the intake.* That leaves the 4 MiB in flight, which was a third of the wait, and does nothing for those who share the flood's partition.
- *Quotas.* Somebody has to choose a rate, and it is wrong on the next disk.
- *A window that follows the commit latency,* as TCP Vegas does. It seeks to keep the disk just full, and one connection already showed what that gives: 23 ms.
- **A turnstile before the node** (`kafka/connection/admission.rs`). Connections with over 256 KiB unanswered share 1 MiB for the whole broker, in the order
  of their asking. A fixed window adapts by itself: when commits slow down, so does the flood. A light request costs two comparisons and one shared read.

Three brokers carry a fiftieth of `peak`, with their data in memory. Four alternating rounds. *Ahead* is the broker's rate times the mean
time from intake to commit, so what is committed while one batch waits.

| flood | turnstile | ahead, MB | intake p50, ms | commit p50, ms | the flood gets, MB/s |
|---|---|---|---|---|---|
| one connection | off | 1.7, 1.6, 1.7, 2.1 | 0.1 | 15, 10, 15, 50 | 100, 139, 85, 39 |
| | on | 0.7, 0.7, 0.7, 1.0 | 0.1 | 7.5, 7.5, 7.5, 20 | 81, 77, 85, 28 |
| four | off | 9.4, 9.6, 10.2, 10.1 | 30, 20, 30, 75 | 50, 30, 50, 50 | 145, 213, 145, 91 |
| | on | 0.7, 0.6, 0.7, 0.9 | 0.1 | 5, 4, 7.5, 30 | 83, 88, 65, 26 |

Five more rounds had a few quieter moments. In the runs whose lag was under 4 ms, the others' ack p99 was 9.2 ms with no flood, 12.9 beside one connection (260 MB/s),
20 beside four (165 MB/s), and 96 beside four with no turnstile (604 MB/s).

**The price** is that heavy producers get 1 MiB for each commit's round trip, and 256 KiB each, which left this flood a quarter to a half of its rate. So they are held only while the broker has
had a light producer in the last second. Bytes that go unanswered for 100 ms stop counting, or one stuck shard would stop the heavy producers of all the others.
A review found that each connection to that shard still took its 100 ms in turn, so now no request waits over 500 ms. Opening the turnstile whenever a hold runs out was rejected, unmeasured:
the burst would slow the next commit, and so open it again.

**What went wrong.** Every heavy producer begins as a light one. At first a lone flood protected itself from itself, which a test of the memory budget caught.
Then `bulk`, offered more than it could take, was slower with the turnstile in four rounds of four (266, 193, 245 and 89 MB/s, against 287, 247, 329 and 155). The likely reason is that
producers who fell behind together were still remembered as light. Now protection ends when the protected one turns heavy. In five runs side by side, a later build with that rule took
95, 115, 121, 102 and 95 MB/s, against 123, 101, 104, 94 and 90 without a turnstile.

**Not cured.** A client that fetches and never reads puts nothing in this line: the medians of the intake and the commit were as with no neighbour. Its 25 ms are unexplained.
And a flood also fills its followers' disks, where the leader's turnstile cannot see who is waiting.

## Twice what the brokers can take

Three brokers were confined to two processors, of which they got 0.9 to 1.5, with a third of `peak`'s partitions and 4 MB of buffer in each producer. Their share changed
from run to run, so the figure to compare is the last column.

| offered, MB/s | for | acknowledged | processors | elections | largest broker | MB for a processor's second |
|---|---|---|---|---|---|---|
| 120, and it kept up | 12 s | 126 | 1.47 | 0 | 0.85 GB | 86 |
| 180 | 12 s | 127 | 1.39 | 1 | 0.90 | 91 |
| 240 | 12 s | 86 | 1.04 | 4 | 0.79 | 83 |
| 135 | 60 s | 87 | 0.91 | 18 | 1.8 | 96 |
| 270 | 60 s | 78 | 0.93 | 21 | 1.85 | 84 |

The rate does not collapse: at three times what was taken, a processor did 98% of what it did when keeping up, and 88% of its best. Unsealed bytes stayed under 270 MB. Memory rose for 55 s and was
then level for the last 20, the drain included; it includes `cold.memory`, since the consumers fell behind. In both long runs they fell behind the short retention too, so those did not read everything back.

**But leaders changed**, some twenty times a minute. The guess was that the node starves its peers' sockets, since waiting for a mailbox that is not empty does not yield. A probe refuted it: the longest
silences, of 240 to 680 ms, held one to five turns, and yielding after each gave six elections against two. That change was dropped. The node's thread ran for 22% of the time and waited for a processor for 66%,
and over a third of its own time went to clearing fresh pages. Whether a broker that has its own processors holds elections too is for `scripts/figures twice-peak` to show. It has not been run.

## The first minute's balance

`weir dev` and `weir found` make a shard for each broker. Only the examples said ten for nine, and no longer do. Partitions are dealt evenly, topic by topic, but `peak`'s hottest has 4.6% of the
traffic where a broker's share is 11%. The busiest broker had **1.36** times the mean, and 1.22, 1.30, 1.40 and 1.61 with other seeds. By arithmetic, 70% of all shuffles are above 1.3.

No first placement can know the rates. The balancer would cure it after `balance.after`, five minutes. That was left alone, since each move pauses a hot partition for some 400 ms.

`fleet`'s 1,200 groups fell 109 to 153 on a broker, at most 1.15 times the mean. Shards that are added get none, since a group's name is hashed over the founding ones. Changing that means moving offsets
between logs, so the guide now says to found a cluster that will grow with more shards.

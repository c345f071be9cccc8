# Thin links: uploads give way, and hosts spread their leads

**Problem.** `peak-thin-links` puts a quarter of `peak` on links of 60 MB/s. It had two faults.
The first second's ack p99 was 136 to 424 ms, against 53 to 81 at b988c235, because [the hosts had to spread their leads](gathering-leads.md). And in both builds the p99 climbed to 3 s once sealing began.

## Why it collapsed

We counted each broker's bytes in each second. Before any upload, the busiest sent 50 MB/s of the 57 that its link carries, and its range needed 14 more.
So that link cannot carry its share, and something must wait. A dozen PUTs against two sockets of entries decided that the entries did.
The broker then counted as limping, and its shard went to a follower that already led another, which collapsed too.

| option | verdict |
|---|---|
| Narrow the window of PUTs | Reasoned only. An object is 5 MB, so a range's PUTs have all begun before the link is full. |
| A scavenger's congestion control on the bucket's sockets | Reasoned only. The kernel here has none, and the HTTP client does not show its sockets. |
| **One rate for all of a broker's paced uploads, which falls at each sign of a full link** | Built. It also holds for an upload that the next cut has hurried. |

An upload that has no pace, because a move or a full log waits for it, is never held back. Nor is any once a log that the broker leads is 40% full, so most of the log is still there for an outage.
A link that stays too thin therefore ends as before, unless the planner has moved partitions by then. That was not run.

## The first second

Any transfer under load costs the clients' back-off, however soon it comes. So the only cure is to know the link before the load.

| option | verdict |
|---|---|
| The speed that the network card reports | Reasoned only. A virtual machine's or a container's says nothing of its allowance. |
| Padding at a steady 170 MB/s, judged by the usual sign | It worked at 60 MB/s. At 10 MB/s its queue made a broker limp, and two hosts of three got no verdict. |
| Bursts that double, and two verdicts of three | On a crowded machine it found 5 of 36 thin links. A late look makes any link seem wide. |
| **The same, but a late look or a busy receiver gives no verdict** | It found 12 of 12 at 10 to 118 MB/s. It called none of 9 thin at 400 and 1,200 MB/s, and none in 25 starved clusters on loopback. |

That trial was built and then left out. It mends only one second, and its padding would be new traffic between releases.
A host now spreads its leads once the kernel shows that its link is full (`broker/congestion.rs`). Nothing that brokers send has changed.

## Each change by itself

These are single runs, with files in memory. Latencies are ack p99s in ms.

| build | machine | first second | the 12 s that are measured | worst second | most MB unsealed |
|---|---|---|---|---|---|
| before | quiet | 136 | 2,683 | 3,836 | 836 |
| before | crowded | 306 | 2,562 | 3,627 | 855 |
| uploads give way | crowded | 182 | 45 | 182 | 974 |
| **and the link is tried** | its host took three cores | 21 | 35 | 44 | |
| b988c235, straight after that | the same | 78 | 2,822 | 4,850 | |

The end-to-end p99 was 584 ms in the fourth run, and 6,296 in the last. We did not look for the cause of the 584.

## Thin disks

[One crowded pair](the-cost-of-a-byte.md) had suggested a loss with events. Against b988c235 there is none after the first second, so nothing was changed. These are single runs on disks of 60 MB/s, while the machine's host took two cores.

| events | ack p99, ms | at b988c235 | first second | at b988c235 |
|---|---|---|---|---|
| a quarter of `peak` | 10.3 | 16.6 | 25 | 19 |
| half of `peak` | 30.5 | 46.5 | 37 | 28 |

## What it costs

- A load that outgrows a host's link still waits about 0.2 s for the spread.
- While a link is full, records stay unsealed for longer.

## At cluster version 7, without the trial

Three runs of each build in turn, beside other clusters. The generator's own lag at p99 was 80 to 116 ms in all six, so the best figures are too high.

| `peak-thin-links`, ms | before | after |
|---|---|---|
| ack p99 | 2,392; 214; 187 | 267; 222; 220 |
| end-to-end p99 | 3,557; 1,043; 1,195 | 460; 353; 310 |

A piece that gives way does not count as standing still, so it brings on no early hedge. These runs were made before those hedges and the shared objects came.

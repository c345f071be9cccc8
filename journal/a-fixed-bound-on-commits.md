# A fixed bound on commits

**Problem.** Two loops set how much a shard had in flight, and both gave less to a slower commit, which needs more. [A shard fell to 2 MB/s](bugs/a-window-that-stayed-narrow.md) and stayed there.
One of them ran only while the broker had seen a light producer within a minute. That mode also turned off [frames](a-shard-that-only-orders.md) and blocks, and made heavy connections share one turn.
Real traffic always has a light producer, so the benchmarks measured a path that users would seldom be on.

## Options

Only the last was built. The window had [three patches](a-busy-load-is-no-flood.md) already.

| option | why not |
|---|---|
| Forget the quickest commit when the followers change, and undo a narrowing that does not help | It is a fourth and a fifth patch, and commits that merely vary would still fool it. |
| Allow the rate times the shortest recent commit | Under a flood every commit has a queue in it, so this grows to its cap unless the shard stops for probes. A probe then measures the other shards' queues on the same disk. |
| Allow the rate times the round trip of a heartbeat | It does not see a disk whose syncs are slow. |
| Bound what waits for the leader's own disk | A slow sync and a queue look alike there too. |
| A fixed 8 MiB | On separate machines a shard needed 60 MB/s at commits of up to 280 ms, which is 17 MB. |
| **A fixed 16 MiB, which is what Raft sends to a follower unacknowledged** | |

## What went with it

- The window, its probes and its steady rate had fifteen constants. Short turns of applying, entries that kept to no tick, and reads that waited for no entry beside a flood went too.
- No flow gives way. A heavy user's batches get frames and blocks whoever else writes.
- On a client thread, a connection waits in line only after it has used up a turn. That depends on nobody else's traffic.
- Heavy users always leave the last 0.5% of a log, and 3% while light users write to that shard.

Light batches still go first in the queue, and heavy users still take turns there.

## Measured

A light producer now waits for whatever is in flight, which under a flood is 16 MiB for each flooded shard on its disk or link.
These are single runs of `scripts/bench --brokers 3 --beside neighbours/light neighbours/backfill` on a crowded machine. Sixteen producers offered 120 MB/s to three shards, and the later build was a debug build.

| what is short | build | flood, MB/s | light ack p50, ms | p99 |
|---|---|---|---|---|
| disks of 40 MB/s | with the window | 35 | 14 | 333 |
| | fixed | 39 | 1,111 | 1,855 |
| links of 30 MB/s | with the window | 19 | 30 | 898 |
| | fixed | 26 | 1,401 | 4,008 |

So on hardware that thin, a flood without a quota costs its neighbours a second. The flood on the disks also moved up to three leads, in six runs of seven, where it had moved none in four.
In the three runs whose logs we read, that came as the flood ended, when one disk still had its backlog and the others had none.

These are from a quiet machine of 32 cores, with the two builds in turn. The neighbours are `weir bench neighbours --duration 2s` on three brokers and one shard.

| | with the window | fixed |
|---|---|---|
| `production`: ack p99, ms | not run | 22.6, 20.5, 20.7 |
| `production-beside-light`: ack p99, ms | 32.6, 19.6, 29.5 | 20.9, 21.2, 19.2 |
| there, brokers' cores | 16.6, 17.0, 17.0 | 16.7, 17.1, 16.8 |
| a light producer's p99 beside a backfill, ms | 19.0, 16.9, 14.8 | 19.4, 17.2, 22.4 |
| the backfill alone, MB/s | 718, 754, 700 | 1,322, 1,265, 1,245 |
| a light producer's p99 beside tiny records, ms | 4.4, 3.9, 4.8 | 278, 240, 212 |
| those records beside it, MB/s | 62, 64, 64 | 83, 85, 86 |

So a light client no longer shows in `production`. The host disturbed the two slow runs with the window, so they do not prove that it did before. `peak` was not run.
Beside tiny records the cost was far higher than the 27 ms that we had expected. So each batch in flight now counts for 400 bytes more, as it does in the queue. In one pair of debug builds on a crowded machine, that took the p99 from 815 ms to 358 at the same rate. It was not timed on the quiet one.

# Spreading a broker's shards over several threads

**Problem.** One thread ran all of a broker's shards, and its sockets to peers. With three brokers at full `peak` it was 96% busy, and p99 was 45 ms,
while half of the machine idled. In `bulk` it spent its time on copies and sockets. In `peak` it spent it on each small batch, mostly waiting for memory.

All figures are from a 32-core AMD EPYC that ran nothing else, with the files in memory and `log.capacity=4GB`. Runs are short: 4 or 5 s after a warm-up of 3 or 4.
The old commit is b583c67, and every comparison alternates with it. `scripts/ceiling` searches for the highest rate under a p99.

## (a) One machine, and its sockets elsewhere

In 5d918dd the node is still one state machine. It and each connection to a peer are tasks on a pool of five work-stealing threads, so checksums and
system calls leave its way. Three brokers, one run each unless there are three figures:

| | b583c67 | (a) |
|---|---|---|
| half `peak`: ack p99, ms | 9.4, 9.9, 8.8 | 15.4, 28.0, 11.0 |
| half `peak`: cores | 7.8, 8.2, 7.7 | 9.1, 9.1, 8.4 |
| `peak`: ack p99, ms | 45 | 32 |
| twice `peak`: ack p99, ms | 1,313 | 95 |
| `bulk` saturates at, MB/s | 949, 939 | 1,184, 1,190 |
| one broker at 1.3 times `peak`: ack p99, ms | 65 | 146 |

It helps `bulk` by a quarter, and then the log's thread is full. It cannot help `peak`, whose work is in the machine, and it made small loads worse.
One broker has no peers, and still slowed down. We think that this is the task wandering between processors and leaving its cache behind, though the
host was busier in that run. Sockets on one fixed thread were not tried alone. They are part of (b).

## (b) A machine for each shard, on threads as they are needed

[Each shard became a machine](a-state-machine-for-each-shard.md) in 398b73e. That left the question of where each runs.

| option | verdict |
|---|---|
| tasks on a work-stealing pool | The least code, but (a) had just lost that way. |
| a fixed thread for each, by its number | Every write and message would wake another thread, also at a tenth of `peak`. And two leaders can share a thread while others idle. Reasoned only. |
| **all on one thread until it is full** | Chosen. A small load runs as it did before. A shard that moves leaves the sockets behind, so under load this is (a) as well. |

Three alternating rounds, on three brokers with three shards. The build was 8637b32 with the packing of extents turned off, since that then
cost a core for each 250 MB/s of random records. Shards still spread from 80%.

| | b583c67 | (b) | ratio of medians | wanted |
|---|---|---|---|---|
| the highest rate of `peak` with p99 under 30 ms, MB/s | 237, 352, 352 | 587, 587, 587 | 1.67 | 1.5 |
| `bulk` saturates at, MB/s | 872, 1,119, 1,106 | 1,174, 1,174, 1,256 | 1.06 | 1.5: **missed** |

The search steps by 30%, so the first ratio is coarse. The old commit failed at 459 MB/s with a p99 of 39 and 60 ms, and the new one at 765 with 37 to 53.

Three more rounds were on 2473affa, as it is. That also has compression, probes of health and fewer wake-ups, so not every difference is from here.

| | b583c67 | (b) | ratio of medians | wanted |
|---|---|---|---|---|
| one broker with four shards: the highest rate under 30 ms, MB/s | 271, 309, 271 | 703, at least 914, at least 916 | 3.4 | 2 |
| one broker with one shard, at 330 MB/s: ack p99, ms | not run | 40, 36, 69 | about as before | **missed** |
| three brokers at half `peak`: MB/s a core | 19.7, 20.6, 19.4 | 19.3, 18.2, 19.8 | 0.98 | 1: **just missed** |
| the same: ack p99, ms | 9.0, 8.5, 10.0 | 9.5, 9.8, 9.6 | 1.07 | 1: **just missed** |
| nine brokers at a tenth of `peak`: cores | 11.3, 11.3, 11.3 | 10.6, 10.2, 10.5 | 0.93 | 1 |
| the same: ack p99, ms | 8.2, 8.2, 8.2 | 9.4, 9.4, 9.4 | 1.15 | |
| three brokers at 541 MB/s: ack p99, ms | not run | 60, 21, 21 | | |

At half `peak` an earlier build, on one thread, had matched the old commit (below). So we suspect a later change for the half millisecond, but have not looked.

**The wrong guess** was that a thread which is busy 80% of the time needs help. At half `peak` that moved a shard away in two runs of three, which took 9.1
and 9.4 cores and gave a p99 of 12.4 and 11.0 ms. Kept on one thread it took 8.1, 8.1 and 7.9, with 9.2, 8.9 and 8.8. A busier thread takes more
batches in a turn, so it has more left than it seems. Shards then spread from 92%, and [now from 97%](where-an-acknowledgement-waits.md).

## The whole table

Since then [connections gather](client-threads-in-use.md), [entries leave on time](where-an-acknowledgement-waits.md) and [the peers' sockets move](overlapping-log-writes.md).
These three alternating rounds are of 708cc51, before it was rebased. Its overlapping writes were then removed. They act only with 2 MiB waiting, and the row for `bulk` is without them.

| | b583c67 | now | ratio of medians | wanted |
|---|---|---|---|---|
| three brokers: the highest rate of `peak` under 30 ms, MB/s | 376, 336, 240 | 431, 481, 308 | 1.28 | 1.5: **missed** |
| one broker with four shards: the same | 255, 193, 270 | 712, 430, 431 | 1.69 | 2: **missed** |
| three brokers: `bulk` saturates at, MB/s | 841, 1,109, 974 | 1,223, 1,167, 1,066 | 1.20 | 1.5: **missed** |
| three brokers at half `peak`: MB/s a core | 20.5, 19.3, 16.3 | 16.1, 18.1, 14.4 | 0.84 | 1: **missed** |
| the same: ack p99, ms | 38.5, 8.8, 13.9 | 14.5, 9.0, 13.2 | 0.95 | 1 |
| nine brokers at a tenth of `peak`: cores | 12.9, 12.1, 13.5 | 13.5, 10.8, 10.9 | 0.84 | 1 |
| the same: ack p99, ms | 15.7, 8.9, 9.7 | 13.0, 8.3, 8.3 | 0.86 | |

The host was busy for much of this: the processors waited for it 5 to 170 s in each part of a round, where a quiet one shows 1 or 2. Only the second round of the last five rows was quiet.
There the p99 at half `peak` was level, for 7% more CPU. The two ceilings are below the 1.67 and 3.4 above, through either the host or the later moves at 97%.
Their runs were 4 s after a warm-up of only 2, so one stall fails a rate: one broker failed 540 MB/s twice, and had passed 712 at 12 ms.

The threshold is not the cause. On a quiet host the two thresholds took turns, three times, for 5 s after 3:

| ack p99, ms | spreading from 92% | from 97% |
|---|---|---|
| three brokers at 150 MB/s | 10.1, 8.6, 8.7 | 9.1, 8.2, 8.7 |
| at 391 MB/s | 21.6, 10.5, 10.8 | 10.8, 10.4, 10.9 |
| at 783 MB/s | 49, 39, 34 | 45, 57, 45 |
| one broker at 782 MB/s | 52.3, 12.2, 10.0 | 10.1, 9.6, 13.6 |

Three last rounds alternated b583c67 with 90db8283, at fixed rates. The new commit was given 1.5 and 2 times the old one's. Its second and third rounds had a busier host.

| | b583c67 | 90db8283 |
|---|---|---|
| three brokers at 400 and at 602 MB/s: ack p99, ms | 76, 43, 26 | 44, 27, 31 |
| one broker at 361 and at 721 MB/s: the same | 48, 38, 41 | 84, 12, 13 |
| half `peak`: ack p99, ms | 10.8, 8.6, 8.6 | 8.6, 8.5, 10.2 |
| the same: cores | 8.2, 7.5, 7.3 | 7.7, 7.7, 8.6 |
| nine brokers at a tenth: cores | 12.3, 11.2, 11.4 | 10.0, 9.9, 10.6 |

So both ceilings reach what was wanted in two rounds of three, and half `peak` takes about 3% more processor.

```sh
# With TMPDIR=/dev/shm. For the old commit, add --weir with its binary.
logs="--set log.capacity=4GB --set seal.interval=5s"
scripts/ceiling --start 2 --step 1.25 --runs 4 -- $logs --brokers 3 peak --warmup 2s --duration 4s
scripts/bench $logs --brokers 3 bulk --scale 11 --warmup 3s --duration 5s
scripts/bench $logs --brokers 3 peak --scale 0.5 --warmup 4s --duration 8s
```

## What limits it now

- **`bulk`:** the log's thread, and [something close behind it](overlapping-log-writes.md).
- **One shard: its leader.** A batch costs it 0.6 to 1 µs, and the profile is flat. A broker that leads one shard can use one core for that, so more shards are the remedy.
- **A slow step of the node** still delays the sockets and the shards that share its thread.

## Smaller trials

These ran on a busy machine, so they count samples or time a loop.

**Prefetching was kept.** A fifth of a leader's samples fell on one small store, which waited behind the copies to the partitions' chunks. In a loop of
packing and applying alone, prefetching took packing from 120 to 95 ns a batch, and applying from 660 to 590. In a whole broker that was lost in the noise.

**Slabs stay in the core.** We hoped to replace [them](page-faults-and-new-segments.md) with a task in the broker, which allocated 64 MiB every 50 ms, touched it and freed it.
It was not kept. The shards' threads spent this long on page faults, in ms, over the first 6.5 s of load on three brokers:

| | slabs | nothing | the task |
|---|---|---|---|
| half `peak` | 839, 1,089 | 2,367, 1,800 | 819, 1,688 |
| twice `bulk` | 882 | 3,349 | 3,695 |

Memory that is handed to the tail is there when the tail needs it. What is left with the allocator goes to whoever asks first.

Slabs also earn their place in the p99. One broker on 8 EPYC cores took a quarter of `peak` with ranges of the default size, for 7 s after 1, in turn with and without them:

| | slabs | none |
|---|---|---|
| ack p99, ms | 20.8, 15.6, 22.8 | 65.2, 51.8, 33.1 |
| cores | 3.05, 2.74, 2.97 | 2.51, 2.54, 2.23 |

# One log on disk for all of a broker's replicas

**Problem.** Every acknowledgement waits for an fsync on two brokers. Should each replica have files
and an fsync of its own, or should a broker's replicas share one log?

**Measured first,** with a small C probe: threads doing direct, synced writes to preallocated files
on one disk (about 1.9 GB/s at most), with 1.6 GB/s offered in all. Latency counts from when the
bytes became due. Nine writers stand for nine brokers with one log each; thirty for a log per replica.

| p99 | fresh extents, `fdatasync` | overwriting, `fdatasync` | overwriting, `O_DSYNC` | writes/s |
|---|---|---|---|---|
| 9 writers | 3.38 ms | 1.40 ms | 1.33 ms | about 20,000 |
| 30 writers | 26.6 ms | 28.0 ms | 17.0 ms | 6,000 to 12,000 |

**Chosen.** One log, one `O_DIRECT | O_DSYNC` write for all replicas. Segments are preallocated and
used again, never deleted, since first writes to an extent cost over twice as much at p99.

**The price** is that one slow replica has bytes in every segment. So what is live is copied out of
the sparsest segment, in two cases only: when space is short, and when a segment is under 1/32 live
and the alternative is to make a new one. The second keeps a healthy log on a few warm segments.
Both thresholds are reasoned, not tuned. Appends leave two segments free, so there is always room to
clear a third, and a disk that someone else fills leaves the log working on the segments it has.

**The log itself** (`examples/write_latency.rs`: four replicas, 100 KB a write, 135 MB/s). These runs
shared the machine and its disk with compilers (load average 27 to 41 on 32 cores), and it shows:

| p50 / p99 of each run, ms | direct | buffered |
|---|---|---|
| one process | 0.31 / 3.3, 0.28 / 3.1 | 0.37 / 1.6, 0.31 / 0.64 |
| nine processes (the middle one by p50) | 0.78 / 4.4, 5.2 / 299, 1.7 / 35 | 1.4 / 14, 2,870 / 8,440, 2.8 / 19 |

Direct had the lower p50 in every pair, and never fell behind for good as buffered once did, so it
is the default. But buffered had the lower p99 in three pairs of five: that was
[settled later](storage-trade-offs.md), on whole brokers, as a draw. A restart on 384 to 448 MiB of segments
took 0.5 s alone, and 1.2 to 1.9 s with nine at once. It reads every segment that has anything live.

**Blocks are 4 KiB,** though the disk takes 512-byte writes: it reports 4 KiB physical sectors, and
a torn rewrite of one could spoil acknowledged bytes. That is 2 KB of padding a write on average.

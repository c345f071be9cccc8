# Restarts and backlogs on a disk of limited bandwidth

**Problem.** On a disk of limited bandwidth, a restarted broker did not catch up, and a backlog did not end. Small logs on a fast disk had hidden this:
the runs that "ran away" had been put down to the machine's disk. `scripts/recovery` shows it. Three brokers each have their share of `peak` on nine, and
so write W = 117 MB/s. Each has a modelled disk of 1.7 W whose reads and writes share one queue (`scripts/slow_disk.c`), and ranges of 256 MiB.

At `b583c67` a restarted broker was not in sync when the load ended 60 s later. One shard's log had grown to five times its usual size, and its consumers were 37 s behind.

**Cause.** Each way of recovering had to read the log as fast as it grew, just to stay level, and read three bytes for each that it needed.

| who | why the new had to be read too |
|---|---|
| a restarted replica | It read its log again to apply it. Meanwhile new entries left its cache of 32 MiB. |
| a laggard's leader | The same cache. |
| the sealer | It uploaded in order, so each new range left memory while it waited. |
| a new leader's consumers | They waited for a whole range, behind the sealer, who always went first. |

One replica is a third of W, so at three for one a reader needed W to stay level. The disk had 0.7 W.

## What was chosen

[The table at the end](#where-each-reader-gets-its-entries) has the design. [Reading the log behind its writes](reading-behind-the-writes.md) is an entry of its own.

**A backlog: upload out of turn.** All of these but the last were only reasoned about.

| option | why not |
|---|---|
| keep every range in memory | A log of 400 GB does not fit. Bounded, it only moves the cliff. |
| only read exactly | That leaves 0.66 W to read with, of which staying level takes half. A slightly slower disk would run away again. |
| **upload any range that is in memory, and record in order** | Chosen. A new range is never read, so the work shrinks at any speed of the disk. |

A range that goes out of turn frees no room. So it goes only while nothing else is being uploaded, and a slow bucket is all spent on the oldest.
The price is that the *log* shrinks in a jump at the end. Until then it shrinks only if the disk gives a shard back faster than it grows.

**A restart: one scan.** Recovery reads every live entry anyway, to check it, and now hands over the newest. Applying during the scan would need no memory, but
a checkpoint is written after the entries that follow it, so that takes two passes. Applying from the tables alone would tie the cache to the entries' format.
If the log is larger than the cache, the replica takes each sealed checkpoint from the bucket, by the path that already served for damage.

**A new leader: the last entries, with their offsets.** Keeping all of the unsealed log on followers would cost each 500 MB of fresh memory, over and over, in calm.
Consumers are milliseconds behind, so an eighth of a range is plenty.

**Memory: even shares, fixed.** A pool would let a leader borrow from followers. But any replica may have to lead at once, and shards are on different threads.

## What it came to

The first version, `fc5a27a`, missed two rows in single runs: a rolling restart's p99 was 3.2 times calm, and after a backlog of 65% p99 took 30 s to come back. A restart took 23 to 25 s.
[Keeping the log short](keeping-the-log-short.md) and [a truer limit on reads](reading-behind-the-writes.md#how-many-reads-may-be-in-flight) came after that.

**At full size,** on a quiet machine of 32 processors, one run at a time, with random data. W was 122 MB/s, so the disk gave 1.64 W. Calm p99 was 9 to 10 ms.
The code is that of `975e310d` or later. Figures in brackets are from `61c8149d`, which did not yet hasten a new leader's inherited range.

| | measured | must | goal | |
|---|---|---|---|---|
| a broker that was stopped is in sync after | 3.1 to 4.1 s, in nine restarts of three runs | 30 s | 5 s | met, and the goal |
| before that, it took to stop | 0.4 to 3.9 s | | | |
| rolling restart: p99 against calm | 1.46, 1.48, **1.72** (1.22, 1.66, 1.22) | 1.5 | 1.1 | **missed once**, while the host took processors away |
| rolling restart: longest gap, with no error | 117, 138, 186 ms | 300 ms | 100 ms | met |
| bucket away for 20 s: p99 is within 1.2 times calm after | (7.0), **11.0**, 0 s | 10 s | | **missed once** |
| until a log of 18 GB is 65% full: the same | (9.5), 8.6, 6.4 s | 10 s | | met |
| the short backlog shrank at | (1.43), 1.50, 1.39 W | 0.5 W | | met |
| the long one, in its first 20 s | (0.96), 0.85, 0.87 W | 0.5 W | | met |
| `replay`: the slowest group's share of its pace | (1.00), 1.00, 1.00 | 0.9 | 0.99 | met, and the goal |
| `replay`: p99 against calm | (2.8), 2.8, 2.1 | 1.25 | 1.1 | **missed** |
| the largest broker | 1.3 to 2.2 GB | 8 GiB | | met |

"Within 1.2 times" means five seconds in a row, and 1.2 times is 11 ms. A calm run has a second above that now and then too, so those two rows are partly luck. A drain's usual second had 10 to 12 ms.

On a disk of only 1.3 W, one outage of 20 s drained in 18 s and not 14, and p99 was no worse. Most of so short a backlog is still in memory.

Each time that a restarted broker takes its lead back, one second has a p99 of 40 to 120 ms. Its producers back off for 25 ms and connect anew.

**A replay's first seconds** have a p99 of 25 to 65 ms, while its groups join and seek. Later seconds mostly had 10 to 20. These replays lasted 12 to 25 s, so the start weighs more than in a real one. `053ae816` does the same, though [earlier runs](replays-in-a-crowd.md) did not show it. We did not find the cause.
It lasts about as long as the cold cache takes to fill, so we suspect that the cache takes [the touched memory](page-faults-and-new-segments.md#slabs-were-not-enough) that the shards' threads count on.

**Beside `b583c67`,** in turn, on machines of 8 cores. All is halved there: W, the disk and the ranges. The logs that fill have 5 GB. Those machines were too busy to judge p99 by, with 17 to 91 ms in calm.
"Now" is `1963bcce`. Each cell has three runs.

| | `b583c67` | now | must |
|---|---|---|---|
| a broker that was stopped is in sync after | not in 45 s, twice; once it did not start, as its port was taken | 4.0 to 6.1 s, in 11 restarts | 30 s |
| one that was killed | not in 40 s | 14.5, 13.9, 13.0 s | 30 s |
| rolling restart: p99 against calm | 3.7, 9.0 | 1.51, 1.25, 1.02 | 1.5 |
| rolling restart: longest gap | 418, 591 ms | **332**, 203, 203 ms | 300 ms |
| bucket away for 20 s: p99 is back after | not in 30 s | **not in 30 s**, 0, **17 s** | 10 s |
| that backlog shrank at | 0.22, 0.22, 0.23 W | 0.75, 0.75, 0.75 W | 0.5 W |
| until 65% full: p99 is back after | not in 40 s | **18 s, not in 42 s**, 7 s | 10 s |
| that backlog shrank at | 0.10, -0.01, 0.03 W | 3.05, 3.05, 3.13 W, as nearly all of it was in memory | 0.5 W |
| a leader is killed with a full log: reads resume after | not in 40 s | 0.1, 0.1, 0.1 s | 2 s |
| the bucket returns at that moment: there is room after | not in 40 s | 2.5, 0.5, 1.9 s | |
| writes resume after that in | | 0.2, 0.0, 0.0 s | 2 s |
| bytes read from the log for each one needed | 1.8 to 2.0 for each of a backlog that never ended | 1.06, 1.06, 1.06, in `wal/examples/layout.rs` | 1.3 |
| `replay` x0.06 with `cold.memory=256MiB`: the slowest group's pace | 0.37, 0.54, 0.38 | 0.99, 1.00, 0.99 | 0.9 |
| 200 groups seek, with `cold.memory=32MiB`, on a larger machine | 181, 174 and 170 failed | none failed; 2.6, 2.2, 2.0 s | 10 s |

[The half hour on separate machines](the-fleet-and-larger-clusters.md#a-long-run) is with the other runs of that kind.

## Wrong guesses

- *That memory was the cure.* It was the first thing tried, and it proved the cause. But with uploads out of turn it only saves some reading.
- *That a laggard at twice the log's rate was modest.* Three of them ask 2 W of a disk of 1.7 W, so 16 MiB of each queued there, and p99 was 13 to 19 ms against 10 with that broker down.
  In a repair it was the serving brokers' disks that queued. Stopping the laggard while its pieces queue would never let it catch up on a noisy machine, so it only slows to 1.2.
- *That a backlog should drain at full speed.* p99 was 30 to 80 ms in the first five seconds of a drain, against 12, while the ranges in memory went up unpaced.
- *That a tail should use all of its budget.* With ranges of 2 MiB a broker then grew by 266 MB where it had needed under 100. It now holds twelve times `seal.size` at most.
- *That a rolling restart's p99 came from page faults,* on the entries that were kept for the absent follower. That was never shown. Short logs took away those entries and the stand-in's reading together.

## Left as it is

- A start reads [all that is live](keeping-the-log-short.md#what-a-start-reads): half of the time after a crash, and minutes with a full log of 400 GB.
- Each unsealed range has its checkpoint in memory, outside the budget. With half a million producers that is about 10 MB a range.
- A consumer deep in a backlog has a whole range read back, for however few partitions.

## Where each reader gets its entries

New entries are never read back. The work that is left therefore only shrinks, however slow the disk is.

| who is behind | new entries come from | old entries come from | where |
|---|---|---|---|
| a restarted replica's state machine | its cache | the scan at the start, which keeps the newest entries. Beyond those it reads the log, and skips to each sealed checkpoint. | `wal/recovery/survey.rs`, `shard-machine/replica/lost_checkpoint.rs` |
| a follower | its leader's cache, which keeps what any follower lacks | its leader's disk, or a checkpoint | `raft/raft_core/loading.rs` |
| the sealer | the tail. A range in memory is uploaded out of turn, but recorded in order. | ranges that are read back, oldest first | `shard/sealer/mod.rs` |
| a follower's new consumers | the entries that it applied last | ranges that are read back, in at most half of the disk's time | `shard/tail/recent.rs`, `shard/tail/follower/missing.rs` |
| a new leader's consumers | the entries that it applied last as a follower | ranges that are read back, by turns with the sealer's | `shard/tail/recent.rs`, `shard/tail/wanted.rs` |

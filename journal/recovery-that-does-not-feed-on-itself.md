# Recovery that does not feed on itself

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

[ARCHITECTURE.md](../ARCHITECTURE.md#catching-up) has the design. [Reading the log behind its writes](reading-behind-the-writes.md) is an entry of its own.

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

At `fc5a27a`, on a quiet machine of 32 processors, with random data. W was 122 MB/s there, so the disk gave 1.64 W. Calm p99 was 9 to 10 ms. **Each row is one run.**

| | measured | wanted | |
|---|---|---|---|
| a restarted broker is in sync after | 25 and 23 s | 30 s | met |
| rolling restart: p99 | 3.2 times calm | 1.5 | **missed** |
| rolling restart: longest gap, with no error | 121 ms | 300 ms | met |
| bucket away for 20 s: p99 is within 1.2 times calm after | 7 s | 10 s | met |
| until a log of 18 GB is 65% full: the same | 30 s, and 10 to 14 ms until then | 10 s | **missed** |
| those backlogs shrank at, on average | 1.8 and 1.6 W | 0.5 W | met |
| a leader is killed with a full log of 9 GB: reads resume after | 0.1 s | 2 s | met |
| the bucket returns at that moment: there is room after | 2.1 s | | |
| writes resume after that in | 0.4 s | 2 s | met |
| bytes read for each one needed | 1.06 to 1.11 | 1.3 | met |
| one of four brokers is replaced: whole after | 21 s, with p99 at 45 ms | | |
| the largest broker | 2.1 to 4.6 GB | 8 GiB | met |

Most of the rolling restart's p99 came from eight seconds of 20 to 95 ms while the first broker was down. The second restart had no such stretch, only 11 to 17 ms and three single
seconds of 27 to 82. We suspect the first touches of the memory in which leaders keep entries for the absent follower, but did not show it.
An earlier build, with one restart, gave 21 s and 1.56 times.

`b583c67` was run only on a machine with four times as many busy threads as processors, so its latencies say nothing. Single runs there, with logs of 4.5 GB in the last three rows:

| | `b583c67` | now |
|---|---|---|
| a restarted broker is in sync after | not in 60 s, twice | 25 and 55 s |
| a backlog of 65% is gone after | not in 40 s | 13 and 14 s |
| bytes read for each of that backlog | 2.0 by then | 0.7 |
| a leader is killed with a full log: reads resume after | 28 s | 0.3 s |

## Wrong guesses

- *That memory was the cure.* It was the first thing tried, and it proved the cause. But with uploads out of turn it only saves some reading.
- *That a laggard at twice the log's rate was modest.* Three of them ask 2 W of a disk of 1.7 W, so 16 MiB of each queued there, and p99 was 13 to 19 ms against 10 with that broker down.
  In a repair it was the serving brokers' disks that queued. Stopping the laggard while its pieces queue would never let it catch up on a noisy machine, so it only slows to 1.2.
- *That a backlog should drain at full speed.* p99 was 30 to 80 ms in the first five seconds of a drain, against 12, while the ranges in memory went up unpaced.
- *That a tail should use all of its budget.* With ranges of 2 MiB a broker then grew by 266 MB where it had needed under 100. It now holds twelve times `seal.size` at most.

## Left as it is

- A start reads all the segments that hold anything live: half of a restart's time, and minutes with a full log of 400 GB. Joining first and scanning behind would need a segment map that is kept on disk.
- Each unsealed range has its checkpoint in memory, outside the budget. With half a million producers that is about 10 MB a range.
- A consumer deep in a backlog has a whole range read back, for however few partitions.

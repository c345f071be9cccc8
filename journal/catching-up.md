# Catching up a follower without delaying acknowledgements

**Problem.** On separate machines, rebuilding a lost broker's replicas took 36 to 38 s, and ended only once the load had
stopped. Other replicas fell out of sync meanwhile. On loopback it had always taken a few seconds.

**Seeing it.** `scripts/bench --links 40` puts each broker in a network namespace, behind a link of 40 MB/s. With four
brokers at a twentieth of `peak` and one cut off, it was worse than on the machines: acknowledgements fell from 15 MB/s to
6.5 when the repair began, and stayed there. The replica's own tests were then given a link, which could count: in 30
simulated seconds a newcomer was sent **1,517 MB of a log of 150**, and had got about a quarter of it.

**Cause.** A follower that had acknowledged nothing for 150 ms was taken to have lost what was on its way. Its window of
16 MiB was written off, though TCP still carried all of it, and raft-rs went back to probing. A probe held 2 MiB, and the
library repeats it at every answer to a heartbeat: 40 MB/s of copies or more, queued *behind* the window. The follower
spent its time on copies, acknowledged nothing new, and so was written off again. All shards between two brokers shared that
socket, so theirs were written off too. A follower with a stalled disk was sent 91 MB for 2 MB in the same way.
[An earlier change](overload.md) had made the timer longer, which hid this on loopback.

Reading the disk one piece at a time, and truncation overtaking the newcomer, were suspected too. Neither had to change.

**Change** (`raft/leader/inflights.rs`).

1. *Time is no evidence of loss.* A leader that hears nothing sends an empty append down the same socket, after the last
   entry. It arrives behind the others, so "I lack that entry" means that they are lost. Only then are they sent again.
2. *Entries that were committed a beat ago travel on the lane for copies.* A window is on one lane at a time, and changes
   lane when it is empty, so nothing is overtaken.
3. *A laggard is paced.* With 1 and 2 alone the repair ended, but on a full link TCP gave it a share like any other, and
   acknowledgements took over a second. Now it has 256 KiB on its way, and two more bytes for each that the log grows.
   So it always gains, and nobody need know how fast the link is. If no majority can do without it, it is not held back.

A window that follows the queueing delay, as LEDBAT's does, would use an empty link better. It was only reasoned about:
the signal is a few milliseconds, which is also what waiting for a processor costs.

Four brokers on links of 40 MB/s, `repair.after=3s`, one cut off. The broker that is left with two shards has a nearly full link at 15 MB/s.

| offered | | whole again after | ack p99 of the run | in its worst second after the failover |
|---|---|---|---|---|
| 15 MB/s | before | never | 15 s, and a third of the load was not taken | 23 s |
| | 1 and 2 | 9 s | 1.5 s | 2.4 s |
| | all three | 20 s | 1.9 s | 2.9 s |
| 10.5 MB/s | before, two runs | not within the 18 s of load that remained | 187, 359 ms | 340, 580 ms |
| | 1 and 2, two runs | 8, 8 s | 148, 1,230 ms | 381, 1,731 ms |
| | all three, three runs | 9, 10, 9 s | 647, 107, 249 ms | 482, 241, 359 ms |

So the case for pacing is modest: it took away the worst run where there was room, and did not help where there was none.
Uploads fill these links in bursts as well, and cost 50 to 400 ms at p99 with no repair under way. The machine was very busy throughout.

## Slow disks, stalled disks and rolling restarts

These were timed for the first time, on four brokers at a tenth of `peak`. The disk's faults are a preloaded `pwrite`
(`scripts/slow_disk.c`), so that the other brokers on the same disk are not touched. Runs in which the generator itself lagged by more than 30 ms are left out.

| | longest gap, ms |
|---|---|
| none | 49, 143, 50 |
| slow disk | 63, 68 |
| stalled disk | 74, 113 |
| paused | 469, 426 |
| cut off | 428; on the thin links 405 to 1,134 |
| rolling restart | 243, 60 |

A leader with a bad disk commits on its followers until it hands over, so there is hardly a gap. But nothing kept it from being given the
lead back as soon as it was in sync. It now has to be level, with a disk not much slower than the leader's.

A dead follower is sent only heartbeats, and nothing is kept or read for it. No waste was found there. Of three brokers, the two that
remain do the work of three, and each commit waits for the only follower.

In a rolling restart the log shows 1 to 17 ms from the signal to the new leader. The rest of the gap rose and fell with the generator's own lag, from
60 to 669 ms, before these changes and after. No cause was found in the broker, and nothing was shown to shorten it.

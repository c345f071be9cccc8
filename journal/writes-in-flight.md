# Several writes of the log in flight

**Problem.** With a sync of 0.7 ms, a flush took twice that: it waited for the write before it, and then for its own.
The aims were 0.8 times the mean commit in `light`, and 0.3 times the ack p99 in `peak-on-disk`. **Both were missed.** The commit takes 0.92 times as long, and the p99 is not the log's to cure.

**It was [removed again](#timed-by-itself-and-removed) before any release.** The rest of this entry describes it as it was.

## The design

A write is *begun* under the log's lock, *made* without it, and *finished* in order (`wal/writer/in_flight.rs`). Only then does the mark name it, and is its flush reported.
The thread that begins a write also makes it, so no hand-off is added. Repairs, the first write of a segment and the first of a start go alone. So does every write until version 7 is on the disk.

Each frame's header says how many earlier writes were still in flight, up to three. We put that in the header and not in the manifest, so that any trace of a write shows which writes were durable before it.

- A whole write is dropped if one that it overlapped is broken, unless a later frame or the mark shows that this one was durable. Then it is damage.
- The next start writes where the broken one lay. Frames with lower numbers after that place have always been skipped, so the dropped write stays dropped.
- The mark is level with a disk that is ahead of it by the writes in flight.

**The price.** After a reboot, damage to the last write passed for a torn end. Now damage to the writes that it overlapped does too. The replica is unproven, as before, and gets them back from its peers.
A single broker [has none](bugs/two-flaws-of-overlapping-writes.md), so its writes do not overlap. Each overlapping write opens its file anew, which the figures below do not include.

Writes overlap only if one takes 0.3 ms or more, and only while those that overlap take under 1.25 times as long as the others (`broker/overlapping_writes.rs`).

**Checks.** The log's model of faults and the simulator make the writes in any order. The log's tests caught six new planted bugs.
A seventh let a segment's first write be overlapped, and no test failed. Recovery seems to cope with that, so the rule is only a precaution. `no_write_overlaps_the_first_of_a_segment` now holds it.

## Figures

Four clusters ran `light` side by side on a machine of 32 cores, three times. Its host was busy in the second. All but a3d1acb5 have the shared beat and the other work on shards of that day.

| the disk | build | mean commit, ms | ack p99, ms | writes a second, thousands | cores of the log's threads |
|---|---|---|---|---|---|
| 0.7 ms | a3d1acb5 | 3.15, 3.68, 3.25 | 10.6, 12.7, 11.3 | 2.9 to 3.1 | 0.38 to 0.46 |
| | one write at a time | 3.15, 3.57, 3.21 | 10.4, 12.6, 11.3 | 2.9 to 3.1 | 0.38 to 0.46 |
| | **two threads** | 2.94, 3.40, 2.97 | 10.5, 12.5, 11.1 | 4.2 to 5.4 | 0.64 to 0.84 |
| | four threads | 2.86, 3.34, 2.89 | 10.5, 12.4, 11.1 | 4.5 to 5.6 | 0.77 to 1.04 |
| and 3,000 IOPS | one write at a time | 3.64, 3.89, 3.61 | 10.9, 12.7, 11.2 | 2.2 to 2.3 | 0.30 to 0.31 |
| | **two threads** | 3.38, 3.62, 3.38 | 10.6, 12.7, 11.1 | 3.9 to 4.4 | 0.57 to 0.65 |
| | four threads | 3.33, 3.55, 3.25 | 10.8, 12.5, 11.1 | 4.7 to 5.6 | 0.79 to 0.95 |
| and 1,000 IOPS | one write at a time | 4.41, 4.70, 4.42 | 11.9, 12.6, 11.9 | 1.4 to 1.5 | 0.20 to 0.23 |
| | **two threads** | 4.21, 4.48, 4.21 | 11.4, 12.3, 11.4 | 2.7 to 2.8 | 0.37 to 0.41 |
| | four threads, which the rule stopped | 4.44, 4.72, 4.44 | 11.9, 12.6, 11.9 | 1.5 | 0.22 to 0.25 |

Two threads were kept. They give about three quarters of what four gain, for about two thirds of the extra processor time, which is 0.1 cores a broker.
A flush then takes 1.2 ms where it took 1.45. The other 1.75 ms of a commit are the round trip and the shards' threads, so 0.8 times needed a flush of 0.8 ms. Where its last 0.4 ms go was not profiled.

These ran only with four threads.

| ack p99, ms | one write at a time | four threads |
|---|---|---|
| `peak-thin-disks`, side by side | 77, 33, 26 | 56, 33, 25 |
| `peak-on-disk`, in turn; only the third runs had a quiet host | 45, 51, 25 | 52, 47, 24 |
| its brokers' cores | 14.8, 15.3, 15.8 | 14.7, 16.2, 16.2 |

## The tail on a real disk

We guessed that new segments made it, and timed the log's steps in three runs of `peak-on-disk`, whose p99s were 58, 42 and 51 ms.
The median write took 1.2 ms in a new segment and 0.8 to 0.9 in a used one, and the slowest took 15. A run had 9 to 13 waits of up to 46 ms for a new segment, and up to 25 slow reads for relocation.
But the median ack was 13 to 18 ms, and nearly every second had a p99 of over 30. So the tail is a standing queue and no stall of the log.

Filling each new segment with zeros beforehand lost: the p99 was 12,116, 172 and 49 ms. The log then waited for the zeros, which also took the disk's bandwidth.

We suspect the window for heavy users, which narrows on a noisy disk. With its new floor the one quiet run had 25 ms, but that does not show the cause. The scrubber was not timed.

## Reasoned about, and not built

- **A write that repeats those in flight.** Recovery would need no earlier write, but the bytes would double, and two torn writes would still look like damage.
- **Overlapping across segments.** It would spare one wait in 64 MiB, and recovery could no longer order the segments by their first writes.

## Timed by itself, and removed

One build ran with and without overlapping, on a machine of 32 EPYC cores. Each cell is one run of 8 s. The p99 is that of the median second, since the machine's host was busy at times.

| | overlapping | ack p99, ms | mean commit, ms | cores | thousands of writes a second |
|---|---|---|---|---|---|
| `light` | on | 9.7 | 2.64 | 3.29 | 5.4 |
| | off | 9.7 | 2.65 | 2.62 | 3.2 |
| `one-shard` | on | 15.6 | 3.01 | 7.42 | 1.7 |
| | off | 15.6 | 3.24 | 7.89 | 1.7 |

A commit needs only the quicker follower, which hides much of one disk's wait. And where one broker leads all that another follows, entries come once in a tick, which is longer than a write.
So `one-shard` hardly ever overlapped, and `production` makes fewer writes than it has ticks. 
A [later trial](the-produce-path-on-a-full-machine.md#trials) switched it every half second. In `light` the p99 from the socket fell from 4.7 to 4.5 ms, for 0.4 cores. A quicker pace gave 4.3 ms for 0.3.
In `one-shard` it was 14.7 and 14.4 ms. `production` and `peak-on-disk` showed no gain either, but their host took eight processors away.

It cost half a core and two thirds more writes in `light`, 1,100 lines, [two bugs](bugs/two-flaws-of-overlapping-writes.md) and a weaker promise about damage. That promise is as it was again.

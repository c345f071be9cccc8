# Many groups replaying history at once: eviction, fairness and a window for GETs

**Problem.** In `replay` at a third of its rate, the slowest group had once kept 0.3 of its pace. And groups that replay the same stretch should share its downloads.

**A wrong guess.** We expected to find that figure again. On a quiet machine, with the default `cold.memory`, `b583c67` kept its pace in three runs of three.
On a machine with a load average of 100 to 170, old code and new both left a group at 0, since downloads run at nice 10. So we modelled groups on a paused clock,
where no machine matters, and looked for the ways in which they fail (`cold/tests/promises/replays.rs`, `slow_link.rs`). There were five. Each test failed before its change.

| what happened | before | after | the change |
|---|---|---|---|
| The cursors' memory was full, so later groups were refused until the others had finished. The slowest of 200 should take 10 s. | 79 s | under 11.1 s | A new cursor replaces one of the consumer that has most, or an idle one of its own. |
| Groups that asked for 30 partitions, and came back after 8 s, pinned all the memory. A fast group beside them should take 1 s. | 14.2 s | 1.0 s | Past three quarters of the memory, only a fetch that is still waiting gets a GET, and one at a time. |
| Three groups followed a fourth, 2 s apart, in a busy cache. Counted are the times that the stretch was downloaded again; 0.6 is the least possible. | 2.5 | 1.2 | Blocks that a cursor is approaching are kept, the nearest longest. |
| On a link too slow for 128 GETs at once, all ran out of time together, and so did their retries. | nothing served | over two thirds of the link | A window narrows when a GET takes 5 s, and widens by one with each that is quicker. |
| The cache kept its memory after a replay. | for ever | 45 s | Unused blocks are dropped. |

**Who is waiting.** Our first cure for the second row only limited a consumer to one GET at a time. That left 6.7 s. A fetch that finds one partition ready returns at once, and leaves
the others marked as awaited, so each slow group still got a GET while it was away. Now a waiting read holds a token, and the schedule looks whether anybody does.
Taking memory back from consumers that are away was rejected on paper: they would download ten extents for each one that they are served.

**Eviction** (`cold/eviction.rs`). Cursors only go forward, so the future is known, and Belady's rule can be followed: evict what is wanted last. With LRU, a follower that is further behind than
the cache reaches finds nothing, since each block leaves just before it is wanted. Distance is counted in extents. Timestamps would be nearer to time, but they are the client's.
A quarter of the unclaimed memory stays LRU, for a seek's extent, whose cursor does not exist yet. Holding a leading group back for its followers was not built: one slow group would set everybody's pace.

**Measured with real processes.** Three brokers, data in memory, the bucket at 50 ms (p50) and 200 ms (p99).

| `replay` x0.33 at 1 GB/s, default settings, a quiet machine of 32 cores | `b583c67` | after |
|---|---|---|
| the slowest group's share of its pace | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| ack p99 of the median second, against the calm before | 1.13, 1.04, 1.02 | 1.04, 1.08, 1.04 |
| ack p99 of the whole replay, ms | 12.6, 8.7, 8.7 | 8.9, 9.6, 9.0 |
| bytes from the bucket, for each one that was put there and read | 0.63, 0.66, 0.65 | 0.52, 0.51, 0.52 |

The last row allows for packed extents, which came at the same time. It is below 1 because five groups read each topic, in a history of only 50 s.

With `cold.memory=256MiB` the cursors of 200 groups only just fit, or do not. This is `replay` x0.06 with ranges of 16 MiB, on a machine of 8 cores:

| | the slowest group's share of its pace |
|---|---|
| `b583c67` | 1.00, 0.78, 1.00 |
| the five changes | **0.35, 0.62, 0.63** |
| and a cursor that has read ahead may be closed too | 0.99, **0.86, 0.85** |

**That was a regression of ours,** which the model had not shown. We had let a new cursor replace only one that held nothing, and in a steady replay nearly all hold their next extent.
The old code probably did better by luck: its searches had filled half the cursors' memory first, so every plan was short.
With the default, these cursors take half of their memory.

**The last row still missed 0.9 twice, because that cure was only half made.** A new cursor could replace one of its *own* group's that had read ahead, but not another group's. So the groups that began last kept
the few cursors that they had found room for. With a history of 45 s and 15 s of replay it was far worse:

| | the slowest group's share of its pace |
|---|---|
| `b583c67` | 0.37, 0.54, 0.38 |
| as above | 0.13, 0.17, 0.34, 0.20 |
| with twice the memory for cursors, which only moves the cliff | 0.99 in four runs |
| **any idle cursor of the largest group may be closed** | 1.00, 1.00, 0.99, 0.99, 1.00, 0.99 |
| the same, with half the memory for cursors | 0.98 |

One that holds nothing must still go first, even if a read is waiting on it. Without that, the model's slowest group took 28 s and not 10.5.

**Huge pages.** `test_cold_reads.py` now measures a replay in a fresh broker, with the producers stopped. On a starved machine their backlog alone had moved the process by over 100 MB.
With `cold.memory` at 32 MB that broker grew by 50 to 65 MiB, and by 35 to 39 without huge pages. So below 256 MiB a broker does without them.
After a replay with 1 GiB, a broker of 210 MB went to 910, and two minutes later back to 560. Without huge pages it went back to about 300. A large broker keeps them, since [page faults delay acknowledgements](page-faults-and-new-segments.md).

**Giving memory back** (`process/memory.rs`). In [a long run](long-runs-that-failed.md) a broker ended at 1.4 times its size. The allocator returns only whole huge pages, and a thread that sleeps never collects what others have freed of its memory.
Three brokers went through an outage and a replay. This is their size three and a half minutes later, against before. Each row is one run, and the last is two.

| | |
|---|---|
| as it was | 1.21 |
| every purge returns pieces of 64 KiB | 1.16 |
| every pool's threads collect before they sleep | 1.19 |
| both | 1.07 |
| **the cold threads collect, and one such purge follows each fall in size** | 1.07, 1.08 |

The last costs a steady broker nothing, and splits none of its huge pages.

**Looked at, and left.**
- *A bucket that fails.* A failing GET is tried four times in 0.4 s, so a broker then asks less often than it does when all is well. Hedges are earned by answers. Reasoned.
- *A group that is away for over 10 s* loses its claims, and may download some extents twice: 1.4 bytes for one before, and 1.2 with the first half of the second change.
- *With too little memory for their cursors,* groups keep their pace but GETs get small: 4,700 where 1,700 would do, with room for a seventh of the cursors.

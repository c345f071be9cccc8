# What the rows of keyed producers cost

**Problem.** `peak-keyed` took 14.35 cores, and 11.3 were wanted. It differs from `peak` by a third more batches, and by 1.2 million rows in the producers' tables.

## How we knew

These are single runs of 8 s on a quiet machine of 32 EPYC cores, with the files in memory and no guiding profile.

| | cores | ack p99, ms | shard threads' cores | a leader's shard thread |
|---|---|---|---|---|
| `peak` | 10.1 | 10.9 | 4.1 | 73% busy |
| `peak-keyed` | 14.8 | 18.5 | 6.8 | spread over several |
| the same on one shard thread | 13.1 | 18.2 | 5.6 | 90% |
| the same with a ledger that keeps no rows | 10.9 | 12.0 | 4.1 | 75% |

So the rows cost 2.2 cores, and another 1.7 by making the leaders spread their tasks. Finding and changing them was about 1.2 cores of that, and encoding them at each cut 0.35.

## What was built

The options were compared two at a time on a crowded machine, each on three brokers with a third of the load and of the topics. The figure is the ledger's cores in a profile of 8 s.
The first build inlined less than the others, which flatters them a little.

| | cores |
|---|---|
| as it was | 0.455 |
| fewer allocations, one look-up, and a pipeline that prefetches between the appends | 0.40 |
| **the same, with a short loop for each step** in place of the pipeline | 0.27 |

**Fewer allocations.** A page and its index are one allocation, and the table holds its list of pages directly. The way from a partition to a row passes two allocations, where it passed four.
The warm-up hands on where it found each row, so the append does not search again.

**The wrong guess** was that a prefetch is free, so that the appends would hide it. The pipeline took the same time with steps of 2, 4, 8 and 32 batches, and a fifth of it lay on one instruction: the first prefetch of a page.
The prefetch of the row, in the same allocation, cost next to nothing. We take that for the translation of the address, which is dear in a virtual machine, and which holds up the instructions behind it.
Translations overlap only in a loop that does nothing else.

The smaller changes were these:

| change | by itself |
|---|---|
| A checkpoint writes a usual row without unpacking it, and without branches on the lengths of its numbers. | 0.10 cores became 0.045. In `examples/apply.rs`, 133,200 rows took 8.5 ms against 15.9. |
| A row has room for five batches from its second on. | [Timed before](the-cost-of-a-byte.md), at 649 ns against 938 for each of the first five. |
| A leader lets go of 32 batches at a time, and prefetches the entry that it fills. | 0.064 cores became 0.05 or less. |
| A partition's shard is prefetched while its batch is validated. | Routing took 0.015 cores against 0.022. |

Four more stalls at a leader were treated, and none gained. Stamping a header in place moved its 0.025 cores into the copy behind it.
Prefetching the answers, prefetching the routed batches and restarting the queue's ring changed nothing that showed.

## The result

The same quiet machine gave these. The guiding profile had been recorded before the change, so the ledger went without.

| | cores | ack p99, ms |
|---|---|---|
| no profile | 14.2, 14.1 | 17.3, 15.9 |
| guided | 13.4, 12.8, 13.2 | 16.0, 13.9, 15.1 |
| guided, on one shard thread | 12.6 | 19.3 |
| `peak`, no profile | 10.2 | 10.9 |

**The target is missed.** The ledger fell from 1.95 cores to about 1.45, and the encoding from 0.35 to 0.17. We had expected that to keep a leader on one thread. But that thread is still 82 to 86% busy, and the tasks spread at 85%.

## The roofline, and what is left

Without a profile, shard threads take 6.2 cores, producers' threads 4.8, consumers' 1.8, sealing 1.0 and the logs 0.6. The kernel has 5.9 of those.
On the shard threads the warm-up takes 0.63, parsing and appending 0.78, wake-ups 0.7 and copies 0.36. No other function takes 0.15.

The ledger takes 240 ns for a batch on each replica, against [a floor](the-cost-of-applying.md) of about 90. Even free rows would leave 10.9 cores, or about 9.8 with a profile. So the target allows the rows 1.5 cores, with all that follows from them.
These are untried:

- Followers could skip most checkpoints, with the copies of pages that each one causes. That is about 0.3 cores, but a new leader would have to rebuild one.
- Rows of fixed width in an entry would spare most of the parsing, which is about 0.3 cores, for 4% more log.
- Tasks could stay on one thread for longer. That is 0.6 cores, for 4 ms of p99.

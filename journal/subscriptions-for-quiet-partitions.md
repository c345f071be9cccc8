# Subscriptions for quiet partitions

**Problem.** Beside half of `peak`, 96,000 quiet partitions with 40 consumers added 60% to the brokers' processor time, where the aim was 10%.
Each fetch of a session looked at all its partitions, on the client's thread and on the shard's, though about one had news. Every seal also made each session locate them all again.

## The options

Only the last was built. The others were reasoned about.

- *Ends that the client threads can read.* A fetch would still go through every partition, and would still need the shard to confirm its leader.
- *A first round that only says which partitions changed.* Every record would cost a second trip to the shard, and a second confirmation.
- *A subscription for all of a session's partitions.* At `peak` three partitions in four change within a pace, so they would be taken back and added again all the time.
- **A subscription for those that had no news in six fetches.** Busy partitions take the old path. The six was not tuned. [docs/design/reading.md](../docs/design/reading.md#subscriptions) has the rules.

A missed change would stall a consumer. So only batches are followed partition by partition. Any assignment, and any change of the topics, has the shard look at the whole subscription.
A debug build also compares every look with a full scan.

## What it gained

These are single runs of 7 s, on 28 processors of a machine that had other work, with the files in memory. Each is given as cores, and `peak`'s ack p99 in ms. Every run's records were checked.
A star means that a host spread its leads. The generator's own lag at p99 was 2.4 to 10 ms in those runs, and 0.4 to 2.4 ms in the others.

| beside it | half of `peak` | `peak` |
|---|---|---|
| nothing | 8.2, 15; 8.7, 20; 9.0, 9 | 10.1, 38; 10.1, 27; 10.3, 22 |
| quiet topics, before | 15.7, 194\*; 16.9, 274\* | not run |
| quiet topics, with subscriptions | 10.3, 16; 11.2, 13; 13.6, 117\* | 14.8, 298\*; 15.7, 233\*; 15.1, 1,338\* under a profiler |
| the same topics, unread | 10.2, 22; 14.9, 84\* | 14.2, 28\* |

In the calmest set at half of `peak`, the quiet topics added 74% before and 24% after, of which 13 points are there without any reader. **So the aim is missed, and at full `peak` by far.**
`peak` alone was not compared before and after. It should gain nothing, since hardly any of its partitions becomes quiet.

**A count for each topic** now stands before the tables of watchers. Every batch of `peak` had been missing the cache in them, for about 0.1 cores by the profile.
That change is within the scatter by itself: the runs of 8.2 and 10.3 cores lack it.

## Why the leads spread

The sign was always that producers wait in a queue. We had guessed at a false alarm, from the wait at a cut. Profiles in steps of 40 ms showed no such stall, and the queue is real.

- In the load's first two seconds the brokers' memory grows, and the kernel clears fresh huge pages. That took up to a quarter of the shard threads' time in two runs, and over half in a third. `peak` alone has that too, and just gets through it.
- Each batch costs more on a shard with 11,000 partitions. Look-ups in tables by partition had two to four times the samples, and the ledger's prefetching 1.7 times.

Touching 14 GB just before the run did not help. With leads kept spread, half of `peak` took 14.7 cores alone and 14.8 beside the quiet topics. That run was short of processors, with a p99 of 87 ms against 14, so it shows nothing.

## What is left

- A host that has spread its leads in those first seconds waits an hour before it gathers the same load again.
- The ledger's table of places mixes a few hundred busy partitions among the quiet ones. A table for each topic would keep them together.
- Looking up sealed ends in the history takes about 0.15 cores, mostly on the background threads.
- A quiet consumer counts as busy, so most of its fetches go to each shard three times: for the tick, for the wait, and to end the wait.
- A fetch without a session gains nothing. A session that adds or forgets a partition starts over.

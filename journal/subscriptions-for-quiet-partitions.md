# Subscriptions for quiet partitions

**Problem.** Beside half of `peak`, 96,000 quiet partitions with 40 consumers added 60% to the brokers' processor time, where the aim was 10%.
Each fetch of a session looked at all its partitions, on the client's thread and on the shard's, though about one had news. Every seal also made each session locate them all again.

## The options

Only the last was built. The others were reasoned about.

- *Ends that the client threads can read.* A fetch would still go through every partition, and would still need the shard to confirm its leader.
- *A first round that only says which partitions changed.* Every record would cost a second trip to the shard, and a second confirmation.
- *A subscription for all of a session's partitions.* At `peak` three partitions in four change within a pace, so they would be taken back and added again all the time.
- **A subscription for those that had no news in six fetches.** Busy partitions take the old path. The six was not tuned. `kafka/fetcher/quiet.rs` has the rules.

A missed change would stall a consumer. So only batches are followed partition by partition. An assignment that names any partition, and any change of the topics, has the shard look at the whole subscription.
A debug build also compares every look with a full scan.

## What it gained when it was first built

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

The sign was always that producers wait in a queue. We guessed wrongly three times: at the wait at a cut, at the kernel clearing fresh pages, and at tables that grow with the partitions.
Touching 14 GB just before the run did not help, and the profiles of the shards' threads showed little that `peak` alone lacks.

These runs on a quiet machine of 32 cores showed that the readers were not the cause either. They had subscriptions, and none of the changes below.

| beside `peak` | ack p99, ms | cores | mean wait for an entry, ms | mean commit, ms |
|---|---|---|---|---|
| nothing | 17 | 15.9 | 1.1 | 1.6 |
| quiet topics | 710, 461 | 18.7, 19.5 | 7.9, 2.9 | 3.6, 3.8 |
| the same topics, unread | 1,352 | 18.7 | 18.5 | 3.7 |

**The cause was the [window](fair-shares.md), and the topics had nothing to do with it.** Their producers are a light user, so `peak` gives way.
The window then aims at a commit within 0.7 ms of a lone entry's on the idle shard. A busy broker's commits take 1.6 ms, however little one shard has in flight.
So once a queue had stood for 100 ms, as it does when the load begins, the window shrank to 96 KiB. That is less than the load needs, so the queue went on standing.
The hosts then spread their leads, which costs three cores and starved the machine. The estimate of a lone entry's time rises by an eighth in a second, and one run did recover after 11 s.
[The rule for a busy load](a-busy-load-is-no-flood.md) covers only a queue that never stands. Commit a3d1acb5 had 1.25 ms of slack and at least 192 KiB, which may be why it suffered less.

Only the last of these cures was built.

- *More slack for good.* A light user beside a flood would always pay it.
- *Let a probe raise the estimate at once.* Shards that flood one link would each take the others' queue for its own least time.
- *Widen the window for as long as the rate rises.* Likewise, since one of nine shards gains by doubling its share.
- *More slack for connections without a backlog.* The flood of tiny records has none either.
- **4 ms of slack for the first 3 s of a standing queue.** A steady load catches up in that time, and a flood does not. The price is that a light user may wait 3.3 ms longer as a flood begins.

A test of the window alone shows the trap and its cure. **`peak-beside-quiet` has not been timed with the cure,** nor has a flood's neighbour. The cause is inferred from that test, the waits for an entry, and the run that recovered.

## What else changed in the port

- **A subscription's memory counts against its user,** at 256 B a partition. The shard holds the charge, so one that a session has dropped counts until it is freed. A session without room names its partitions.
- **A seal no longer has every subscription scanned.** Each seal brings an assignment. By the profile, those scans and the ones after changes of leader took about 0.3 cores.
- **The quiet topics alone** ran on three brokers of a crowded machine. Their end-to-end p99 was 212 and 193 ms with subscriptions, and 340 and 278 without. The cores did not differ: 2.8 and 2.7, against 2.6 and 2.9.
- **A bug:** a position whose subscription lapsed stayed located as of an older catalog. Its reader could have stayed in a hole until the catalog next changed. Reading the code showed that, and it has a test.

## What is left

- A heavy user that needs over 3 s to catch up beside a light one is still narrowed, until the estimate has risen.
- A host that has spread its leads waits an hour before it gathers the same load again.
- A quiet consumer counts as busy, so most of its fetches go to each shard three times: for the tick, for the wait, and to end the wait.
- A fetch without a session gains nothing, and librdkafka has none. A session that adds or forgets a partition starts over.

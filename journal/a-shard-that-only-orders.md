# A shard's thread that only orders

**Problem.** In `one-shard` the leader's thread was 78% busy at 110 MB/s, and each follower's 62%. A commit took 4.4 ms where the disks and zones allow 1.7.
In `production` the shard threads took 8.4 of the brokers' 18.5 cores.

## Where the time went

These are thousandths of a core in `one-shard`, from one profile on a crowded machine. Entries are larger there, so the costs of each entry are understated.

| cause | leader | a follower with readers |
|---|---|---|
| zstd | 271 | 110 |
| the kernel | 90 | 57 |
| queueing and packing batches | 56 | |
| copies | 36 | 25 |
| the ledger | 32 | 33 |
| keeping the tail | 34 | 51 |
| all | 668 | 390 |

We had expected page faults to matter. On these threads they were under 1%, since the tail's slabs are touched elsewhere. So no pool of buffers was built.

`production` is different. At a fifth of its rate, a third of the shard threads was the kernel, mostly wake-ups, and a tenth was zstd. The ledger and the tail were another tenth.
The rest is flat: no function has 3%. By the code, a broker that leads one shard and follows two is woken about twelve times in a tick, each time with cold caches. Half of those wake-ups serve followers' readers.

## What was built

**Client threads compress.** A router compresses neighbouring batches into a zstd frame, and sends it along with them. The leader still admits, holds, withdraws and interleaves single batches.
It copies each frame whose batches it has packed together, and compresses what lies between. We had expected to need a new kind of entry, but zstd inflates frames that lie end to end as one.
Small frames compress worse, so a shard asks for frames only while its entries are over 48 KiB and compress, and none has under 8 KiB. A flow that gives way gets none, since its window would break them up.
A client thread that is over 90% busy makes none either. Otherwise a small broker's only such thread, which is its limit with small batches, would have had a third more to do.

**A follower inflates in a job,** between an entry's arrival and its commit. That is only for entries over 64 KiB, and while somebody reads. If the job is late, the shard inflates the entry itself.

| it meets | what happens |
|---|---|
| a seal, a move, a restore, a revival, undeletion or compaction | An entry inflates to the same records as before. |
| a transaction | Its batches are routed apart, and get no frames. |
| a quota or a slow bucket | A batch that is refused, held or slowed breaks its frame, and the leader compresses the others. |
| an upgrade | No shard asks for frames before cluster version 7. Nothing else changes what is stored or sent. |

In a profile like the one above, zstd fell from 271 to 17 on the leader's thread, and from 110 to about 25 on a follower's. That work has only moved, so the brokers take no less in all.

Each row below is one run on a quiet machine of 32 cores, without LTO. "Off" is the same commit with neither frames nor jobs. The two were not timed apart.

| scenario | build | MB/s | ack p99, ms | mean commit, ms | cores | of the shard threads |
|---|---|---|---|---|---|---|
| `one-shard` | off | 109 | 18.1 | 5.0 | 7.12 | 2.18 |
| | on | 109 | 14.5 | 3.5 | 7.35 | 1.67 |
| | on, and client threads spread from 55% busy (not in) | 109 | 13.9 | 3.5 | 7.43 | 1.71 |
| | on, and reads ride on the replication (not in) | 109 | 14.9 | 3.6 | 7.16 | 1.60 |
| twice `one-shard` | off | 154 of 219 | 9,544 | 28.4 | 5.57 | 1.35 |
| | on | 219 | 28.9 | 6.1 | 9.78 | 2.04 |
| `production` | on | 164 | 45.2 | 5.0 | 18.17 | 7.28 |
| | on, and reads ride on the replication (not in) | 164 | 31.4 | 4.9 | 17.44 | 6.91 |

Frames put 3% more bytes between zones in `one-shard`. Its leader's thread is still 70% busy, and a batch now waits 0.9 ms for its entry, against 0.4. We did not find why.
The pair for `production` proves little. The first run's background threads took a core more, for no known reason, and its generator sent 16 ms late at p99, against 10.

The aims were missed. They were 0.7 times the p99 of `one-shard`, 2.5 times its rate at a p99 of 15 ms, and half the cores in `production` and `peak`.

## The beat, the rows and light users together

[One beat](one-beat-for-requests-and-entries.md), [cheaper rows](the-cost-of-a-row.md), [adaptive compression](the-cost-of-a-byte.md) and [shorter waits for light users](shorter-waits-on-busy-brokers.md) came just before these changes.
Each cell is one run on a quiet machine of 32 cores, without LTO. It has the brokers' cores and the ack p99 in ms. The builds that would have timed each by itself failed, so only the earlier entries say that.

| | 05aa4ee1 | with all four | and a spare follower |
|---|---|---|---|
| `one-shard` | 7.49, 16.4 | 6.75, 15.5 | |
| `peak` | 15.69, 15.7 | 14.77, 12.4 | |
| `production` | 18.53, 39.9 | 16.68, 37.4 | 16.31, 41.2 |

In `production` the machine was short of processors, and the generator sent 13 to 14 ms late at p99. The mean commit of `one-shard` rose from 4.4 to 4.9 ms, as its busy leader took the slower pace.
At twice its rate, `one-shard` took only 162 of 219 MB/s. The shard threads were then 40% busy, but a write of the log took 10 ms, and 4 MiB in flight allowed no more. We did not find why the writes were slow.

**A spare follower,** which is sent its entries in runs, was left out. It cannot hold back a follower that has readers, and in `production` all have.

## Reads that ride on the replication

This was built for `production`, and is not in. On a busy log, a follower asks for the read index when it acknowledges, and the leader answers when it next appends. Fetches and their timers wait for the follower's next turn.
Two pairs of small runs on a crowded machine showed nothing. The shard threads took 1.94 and 1.62 cores without it, and 1.73 and 1.75 with it.

## What was not built

| option | why not |
|---|---|
| A block as the unit of the queue | Refusals, withdrawals, fair shares and the producers' table all judge single batches. It would spare the leader about a tenth more. |
| The tail on the consumers' threads | It is 5% of the leader's thread, and 13% of a follower's. Each fetch would need a second way to learn of a commit, a cut and a lost lead. |
| A dictionary for small frames | Every replica would have to keep it for as long as an entry needs it. A shard with small entries is not short of time. |

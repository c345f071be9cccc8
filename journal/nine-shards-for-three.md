# Nine shards for the price of three

**Problem.** Nine brokers need 14.7 cores for `peak` with nine shards, and 10.1 with three. `production` has an ack p99 of 20.3 ms, against 14.5. The same three brokers lead in both.
The aim was that nine shards cost what three do. This entry is about the way of a write.

## Where the time goes

This is 256271fc on 32 EPYC cores, with files in memory. Each column is one run of 3 s, from the kernel's counts for each thread and from `perf stat`. L is the three leaders, and F the six followers.
`perf` stalls a broker as it attaches, so these runs give no p99. They also have more client threads in use than an undisturbed run has.

| cores | `peak`, nine | nine, on one shard thread | and on two client threads | three | `production`, nine | nine, on one shard thread | three |
|---|---|---|---|---|---|---|---|
| **all** | 15.0 | 14.2 | 12.7 | 12.6 | 17.5 | 16.2 | 15.6 |
| L: shards | 3.44 | 2.64 | 2.55 | 2.48 | 3.30 | 2.58 | 1.92 |
| of that, the kernel | 0.97 | 0.76 | 0.69 | 0.65 | 0.78 | 0.49 | 0.44 |
| F: shards | 2.63 | 2.56 | 2.42 | 2.11 | 3.81 | 3.73 | 3.08 |
| of that, the kernel | 0.86 | 0.79 | 0.76 | 0.71 | 0.67 | 0.59 | 0.59 |
| L: producers | 5.33 | 5.57 | 4.64 | 5.15 | 4.07 | 4.06 | 4.17 |
| of that, the kernel | 2.68 | 2.81 | 2.37 | 2.69 | 1.67 | 1.57 | 1.53 |
| consumers | 1.89 | 1.88 | 1.68 | 1.62 | 3.97 | 3.76 | 3.82 |
| the log | 0.61 | 0.49 | 0.48 | 0.38 | 0.97 | 0.95 | 0.84 |
| sealing and inflating | 0.78 | 0.75 | 0.71 | 0.65 | 1.21 | 1.00 | 1.67 |
| **busy threads** | | | | | | | |
| L: shards | 7 | 3 | 3 | 4 | 7 | 3 | 3 |
| L: producers | 12 | 9 | 6 | 8 | 12 | 12 | 12 |
| **thousands a second** | | | | | | | |
| produces | 159 | 158 | 156 | 158 | 75 | 78 | 79 |
| fetches | 15 | 15 | 15 | 15 | 25 | 27 | 34 |
| flushes that replicas ask for, about one an entry | 19.0 | 18.0 | 19.3 | 6.5 | 18.6 | 18.4 | 6.6 |
| F: `pwrite`s, four for each sync | 24.8 | 23.5 | | 15.2 | 18.2 | 18.2 | 15.1 |
| L: writes to peers | 8.3 | 6.6 | | 5.2 | 15.4 | 12.5 | 10.3 |
| F: writes to peers | 7.8 | 7.6 | | 6.5 | 13.1 | 12.8 | 8.8 |
| L: `futex` calls of the shard threads | 13.7 | 15.7 | | 8.7 | 11.4 | 11.3 | 6.4 |
| **mean ms** | | | | | | | |
| in the broker | 4.10 | 4.58 | 3.81 | 3.41 | 7.64 | 7.38 | 6.12 |
| of that, until a client thread reads it | 0.67 | 0.42 | 0.53 | 0.50 | 0.76 | 0.62 | 0.73 |
| in the shard's queue | 1.01 | 0.75 | 0.92 | 1.01 | 0.89 | 0.78 | 0.91 |
| the commit | 1.26 | 1.86 | 1.25 | 1.05 | 4.20 | 4.25 | 3.35 |
| a flush, until its shard hears of it | 0.41 | 0.65 | 0.44 | 0.41 | 1.54 | 1.60 | 1.40 |

**The limit.** A commit in `production` needs a round trip of 1 ms and a sync of 0.76 ms, so nine shards take 2.4 times the least, and three 1.9 times. The rest is six hand-offs, each to a thread that is asleep or in the middle of a turn.
The cores of three shards are the limit for this work, since the requests, batches and bytes are the same.

**What it shows.**

- **We had guessed that a follower has three leaders.** It has one: nine shards on nine brokers use the same three sets of brokers as three shards do. So placement had nothing to give.
- **Most of the difference is threads, and not rounds.** Three shards make a leader's thread 0.88 busy, and one makes it 0.76. That crosses the line at which shards spread, which costs 0.8 to 1.3 cores. More producers' threads cost as much again.
- **The shards already shared most of their writes.** Three times the entries made 1.2 to 1.6 times the syncs.
- **They shared no wake-up of a client thread.** A produce has batches for all three shards, and each shard woke its thread.
- **Small entries are compressed by the shard threads.** In `production` each is under the sizes from which other threads compress and inflate it. That is 0.5 cores, and 0.1 of each leader's thread.

## Sharing a tick

A trace of every turn showed three ways in which a tick came apart.

| what happened | now |
|---|---|
| Each shard woke the client threads as its turn ended. | Its answers are posted at once, but the threads are woken when the other shards that are ready have had their turns. |
| One shard found its entry due in a turn that it had for another reason, and the others waited for their timers. Or it had the tick while that was still being posted to them. | All get the tick before any is woken. The first whose entry is due wakes the others, also those that are waiting for a look at the sockets. |
| One write to a follower arrived in pieces, and the first entry was synced alone. | An append waits for the next if that has begun to arrive, up to one for each shard and 256 KiB (`peers/burst.rs`). Nothing new is sent. |

[A trial build](patches/shared-rounds.patch) changed its ways every 3 s within one run of `peak`, on one shard thread and two client threads. Each row includes those above it, down to the fourth, and the others add to the fourth.
A cell is the mean of three spells, and a p99 the median of six seconds. The host took about one core, so differences under 0.1 cores or 2 ms mean nothing.

| | cores | L: shards | F: shards | consumers | ack p99, ms | |
|---|---|---|---|---|---|---|
| as it was | 13.04 | 2.52 | 2.47 | 1.84 | 13.6 | |
| one wake-up for all shards | 12.90 | 2.46 | 2.48 | 1.73 | 16.1 | kept |
| they propose together | 12.88 | 2.48 | 2.47 | 1.76 | 15.2 | kept |
| a follower takes a burst whole | 12.71 | 2.46 | 2.39 | 1.75 | 14.1 | kept |
| a fetch's answer ends no nap | 12.64 | 2.45 | 2.38 | 1.72 | 13.2 | too little |
| a leader's own sync wakes no shard | 12.79 | 2.47 | 2.40 | 1.75 | 13.3 | no gain |
| a look at the sockets between two turns that were put off | 12.81 | 2.48 | 2.42 | 1.75 | 13.2 | no gain |
| a pace of 2 ms | 12.43 | 2.41 | 2.25 | 1.73 | 14.0 | latency comes first |
| a pace of 2.5 ms | 12.08 | 2.29 | 2.13 | 1.66 | 15.8 | likewise |
| three shards as they were, in another run | 11.17 | 2.19 | 1.99 | 1.40 | 11.4 | |

A full thread keeps its shards in step by itself, so the second change shows only on a lighter load. At a twenty-fifth of `peak`, in a debug build on a crowded machine, the leaders' shard threads made 15,000 writes a second to sockets and to other threads.
The three changes took that to 13,000, 12,000 and 11,000.

The same trial on `production` also tried frames and inflating jobs from 16 KiB. The host took five cores from that run, so it shows only that the jobs moved 0.2 cores from the followers' shard threads and added 0.6 elsewhere.

## Views woke every client thread

Threads that had no connection woke 56 times a second at `peak`. Each client thread waited for every view, only to learn the catalog's version, and the first shard thread paid for each wake-up. They now wait for a new catalog alone.
At a thirtieth of `peak`, the 36 idle replayers' threads then woke 313 times a second in place of 623. The processor time was not measured. By the count it is about 0.05 cores there, and 0.2 at `peak`.

## Spreading later gained nothing

We expected a tenth of the cores back from deleting [the rule that spreads shards early](a-leader-near-a-full-thread.md). A second trial had the changes above, fewer producers' threads and one tick for fetches. It changed its ways every 6 s, twice round, on a quiet host.
A cell has the cores and the ack p99 in ms.

| | `peak` | `production` |
|---|---|---|
| both rules, as they stay | 13.69, 11.9 | 14.84, 15.0 |
| without the early rule | 13.50, 12.1 | 14.76, 14.4 |
| and with a task that leaves at 93% and returns sooner | 13.34, 12.6 | 14.75, 14.5 |
| without the early rule, and a follower's fetches wait for a turn with nothing to write or send | | 14.50, 15.2 |

In that `peak`, every leader had a second shard thread under all three rules. Whole runs of 12 s on the same machine took about two cores less. We did not find why, nor look at their threads.
These are single runs, and no older build ran beside them.

| cores, ack p99 and end-to-end p99 | both rules | without the early rule |
|---|---|---|
| `peak` | 11.60, 10.4, 17.5 | 11.79, 11.2, 18.1 |
| `production`, 13 s after 12 | | 14.55, 14.5, 23.6 |
| `peak-jump` | 19.2, 98, 163 | 19.2, 61, 128 |
| `one-shard` | | 5.39, 13.9, 21.5 |
| `peak-gigabyte` | 19.8, 1,446, 6,869 | 20.6, 4,045, 7,397 |

Both runs of `peak-gigabyte` fell behind, at 949 and 964 of 999 MB/s. Earlier builds have done so in a machine's first round, and so did 9356b53c in the runs below.

## All the changes, in turn with 9356b53c

Commit 5ad2cafb ran in turn with 9356b53c on 32 EPYC cores, as plain builds under the newer generator. The host disturbed the first round of each. A ratio is of medians.

| | 9356b53c | 5ad2cafb | ratio | target |
|---|---|---|---|---|
| `production`: ack p99, ms | 28.8, 20.9, 19.4 | 29.4, 15.0, 15.7 | 0.75 | 0.7, missed |
| there, cores | 17.0, 16.4, 17.2 | 14.7, 15.1, 15.3 | 0.89 | 0.85, missed |
| there, end-to-end p99 | 40.0, 30.6, 27.8 | 42.5, 23.9, 24.6 | 0.80 | no worse, met |
| `production-beside-light`: ack p99 | | 27.2, 15.5, 14.9 | | as `production`, met |
| `peak`: cores | 14.5, 14.6, 14.7 | 13.4, 13.0, 11.5 | 0.89 | 0.7, missed |
| there, ack p99 | 12.0, 11.0, 11.0 | 14.4, 11.0, 10.4 | 1.00 | no worse, met |
| there, end-to-end p99 | 18.1, 17.2, 17.2 | 20.2, 17.7, 17.5 | 1.03 | no worse, missed |
| `peak-gigabyte`: ack p99 | 14,115, 44, 44 | 91, 40, 57 | 1.28 | no worse, not shown |
| `peak-jump`: ack p99 | 115, 36, 46 | 56, 38, 452 | 1.22 | no worse, not shown |

The run of 452 ms was on a quiet host, and we do not know its cause. `peak` took 11.5 or over 13 cores; the trials above suggest that this is whether a leader's work stays on few threads.
[The guided build](a-guided-release.md#what-it-gains) passes the targets for `production`'s p99 and for both loads' cores.

The other loads ran likewise, with 1db38b16. A cell has the ack p99s in ms, and then the median of the cores.

| | 9356b53c | 1db38b16 |
|---|---|---|
| **`peak-thin-links`** | 499, 203, 1,243; 15.1 | **1,883, 3,758, 2,398;** 14.1 |
| `one-shard` | 12.3, 12.0, 12.6; 7.1 | 12.8, 13.1, 13.1; 6.9 |
| `wide` | 14.9, 12.8, 13.8; 10.2 | 13.0, 13.1, 13.1; 9.0 |
| `peak-kill` | 37.6, 16.5, 13.0; 15.3 | 16.1, 13.7, 12.8; 13.9 |
| `tenth-fleet`, which nothing was tuned to | 8.4, 8.8, 8.2; 10.9 | 8.3, 8.1, 8.1; 9.9 |
| `half-replay` | 85.0, 18.4, 20.7; 18.4 | 34.7, 18.8, 19.0; 17.4 |
| there, MB/s replayed | 1,505, 1,472, 1,577 | 1,597, 1,516, 1,519 |
| there, the slowest group's pace | 0.46, 0.49, 0.53 | 0.56, 0.57, 0.56 |
| `stock`: librdkafka's p99 | 9.0, 9.1, 9.1 | 9.1, 9.3, 9.1 |
| `stock`: Java's | 8, 8, 8 | 8, 9, 8 |

**Thin links got worse in all three pairs,** and took 72 to 74 of the 75 MB/s. That was not bisected. The suspects are [the 16 MiB in flight](a-fixed-bound-on-commits.md), which can queue in a link, and [the send window](the-windows-base-delay.md), which replaced the uploads' giving way. `one-shard` is 0.7 ms slower.

## What stands in the way

**Sharing gained 2.5%, and nine shards still take 1.14 times the cores of three** on the same threads: 12.7 against 11.2. [Fewer producers' threads](fewer-producers-threads.md) and [one tick for fetches](one-tick-for-a-brokers-fetches.md) gained far more.

- **The turns themselves.** A follower has three turns for each entry: the append, the sync and applying. With the writes shared, its thread still takes 0.40 cores against 0.33, which is 11 µs for each of the six further turns in a tick.
  No function has over 0.03 of the difference of 0.2 cores in the shard threads' own code. Only one Raft log for several shards would remove those turns, and that is three shards.
- **A slower pace does remove some,** at 0.3 cores for each half millisecond. The p99 was to be no worse, so the pace stays.
- **A leader's thread is over 0.8 busy at `peak`.** On a slower host a shard leaves it, and the broker then pays for a second thread's wake-ups and for the writes that are no longer shared.

These were reasoned, and not built.

| option | why not |
|---|---|
| One message for all of a leader's shards | Their messages already share a write, and framing is under 0.02 cores. It would need a cluster version. |
| The peers' sockets leave a full thread before any shard does | It would keep the shards in step, and take about 0.1 off the thread. Gathering them again needs a further threshold. |
| The log's thread sends a follower's acknowledgement | It would spare one hand-off of six. Answers would have to leave Raft before their write. |
| A follower applies nothing, and takes its leader's checkpoints | Applying is about half of a follower's thread. A new leader would first have to apply a whole range, for about a second. |

# Replay at a company's size: more GETs, wider windows and cheaper bytes

**Problem.** A review of a3d1acb5 found three limits. With 2,500 topics, a leader replayed 100 MB/s over a bucket with a p99 of 2 s.
One quiet partition got 0.03 MB/s at a steady 2 s. And half of `replay` filled a machine of 32 cores, so the ack p99 was 43 to 184 ms.

`scripts/replay` measures the first two, and `scripts/figures half-replay` the third. `cold/tests/promises/slow_bucket.rs` has the first two in simulated time.

## More GETs at once

700 MB/s in extents of 107 kB is 6,500 GETs a second. At a mean of 176 ms that is 1,150 at once, and 128 were allowed.
Memory was the reason: reqwest lets each connection's buffer grow to 408 KiB, and has no setting for it.

| option | |
|---|---|
| a pool of connections for each size of GET | 1,000 would still take about 190 MB, and idle pools add up. |
| an HTTP client of our own, which reads straight into the block | It saves one copy, but is a parser to get right. |
| **hyper, which is beneath reqwest, with a buffer of 32 KiB** | Built, for GETs alone. Behind a proxy they stay with reqwest, and there are fewer. |

The first two were only reasoned. 1,440 connections are now charged 90 MiB, where 512 were charged 88. The separate class of small GETs is gone.

A window of bytes now protects the link, and a count protects the bucket. A success earns more GETs the longer it took, since a slow bucket is asked seldom even by many at once.

## A window that widens when it waits

A cursor read ahead by what it had lately consumed. A reader that the bucket holds back consumes little, so it never earned more.
To double the window at each wait was the first idea, and was dropped on paper. It needs eight round trips to reach 10 MB, and a paced consumer of 100 partitions also waits a little for each extent.
Now the time in which the bucket held a cursor up is left out of its rate. That ends when the extent arrives, not when the consumer comes back for it.

Reading ahead cannot hide a tail of 2 s at 700 MB/s, which would take 1.4 GB. So once its memory is full, GETs are hedged after three medians, for up to a quarter more.

These are MB/s in simulated time. The topics run at a tenth of their bytes and memory, and are scaled back. The partition's 30 s begin with nothing cached, and it ends at about 9.

| | 200 small topics, p99 2 s | one quiet partition, steady 2 s |
|---|---|---|
| as it was | 369 | 0.06 |
| **all four changes** | **892** | **5.20** |
| but 128 GETs at most | 111 | 0.88 |
| but no widening | 883 | 0.21 |
| but no early hedges | 361 | 5.20 |
| but every success earns one GET | 857 | 0.73 |

The first row flatters the old code's topics: at a tenth of their size they counted as small GETs. The third row is nearer to what a broker did.

## A replayed byte

We expected copies, checksums and HTTP. A profile of one shard's share of `replay` showed something else. These are samples of 0.5 ms in 4 s, at about 370 MB/s, a third of it from the bucket.

| | samples |
|---|---|
| walking the batches' headers, for continuity, the end and the largest batch | 1,925 |
| the copy into the socket, and clearing its pages | 564 |
| the rest of the consumers' threads, which also served the tail | 1,992 |
| downloads: the two copies | 130 |
| downloads: unpacking | 93 |
| downloads: the checksum | 27 |
| downloads: HTTP, wake-ups and the rest | 664 |

A batch of this workload has only a record or two, and each header says where the next is. So each walk waits for memory at every step, and there were three or four.
Now the download walks an extent once, while it is in the processor's cache, and calls it corrupt if its offsets are not those of the index. A fetch checks the seams between pieces.

A byte is still copied three times, or four if it is packed: out of the socket, into the block, into its batch, and into the next socket. At about 10 GB/s each, that is a floor of 0.3 to 0.4 cores for each GB/s, before TCP's own work.

## Only spare processors

Downloads ran at nice 10, but responses were sent by the consumers' threads at nice 3, beside the tail's. A consumer now moves to threads of its own while it replays.
Those and the downloads run at nice 10 as `SCHED_BATCH`, with turns of 5 ms. So they preempt nobody, and Linux 6.12 lets any thread with a shorter turn preempt them.

The price shows on a machine that other programs have filled. At a load average of 80 on 32 cores, one shard's replay got 55 MB/s, where it had got 341 at about 60. Those were single runs, and acknowledgements were five times slower in the second too.

## With real processes

**The machine was not quiet.** Its host kept its processors waiting for about as long as they ran, and the ack p99 was mostly 70 to 340 ms before any replay began. So the latencies below decide nothing, and the cores are inflated.
"Before" is c48917d3. Every record was checked.

| `scripts/replay topics:tail` | MB/s | cores for each GB/s |
|---|---|---|
| before, one run | 93 | 11.3 |
| after | 460, 487 | 5.8, 5.8 |

| `half-replay`, shortened to 24 s and 8 s | ack p99, ms | MB/s replayed, of 1,500 |
|---|---|---|
| before | 393, 477, 369 | 755, 423, 610 |
| after | 215, 875, 394 | 741, 429, 701 |
| after, without the replayers' threads and long turns | 426, 523 | 736, 468 |
| after, with `SCHED_IDLE` | 383, 349 | 233, 377 |

The slowest group's pace was 0.00 in all ten runs. `SCHED_IDLE` about halved the replay, and [was dropped](patches/replay-when-idle.patch).

On a crowded machine, librdkafka read the quiet partition at 3.8 MB/s over its first 30 s, and at 7.2 in the last 15 of them. That was one run, whose records compressed.

So 700 MB/s is shown only in simulated time. **The targets for `half-replay` and for cores are not shown to be met,** and the replayers' threads have no measured gain yet. They need a quiet machine.
With extents of 107 kB, the downloads take half of a broker's time. That is the cost of each request, spread over the kernel, the allocator, HTTP and signing, and only larger GETs will cut it much.

## What it meets

| it meets | what was decided |
|---|---|
| compaction | A compacted piece has no span, and is walked as before. |
| a transaction | A span says whether its extent has one, so `read_committed` walks only those that do. |
| a seal | While sealing is behind, the window and the count are an eighth, and nothing is hedged. |
| a bucket that throttles | A refusal takes back all the GETs that were earned. At a limit of 200 a second a crowd gets 161, where it got 166. |
| a quota or a user's memory | Each replayers' thread has a budget, as each consumers' thread has. |
| an upgrade, a move, a restore | Nothing that is stored or sent has changed. |

## Not built

**Sending a replay to an idle broker.** A consumer with `client.rack` already replays from the replica in its zone. For the others, the leader could name a follower as the preferred read replica while the offset is well below the sealed end.
It would choose by topic, so that groups still share downloads. A follower would then have to serve sealed offsets to any client, and send it back at the tail. That gives a hot shard three brokers' links and memory.
It was left for lack of time. Meanwhile a broker that replays counts as full, so leads spread over the brokers.

**[Rewriting history by topic](rewriting-history-by-topic.md)** has since been built. Real S3 was not tried, and it promises only 5,500 GETs a second for a prefix.
A hedge that wins closes the loser's connection, so over TLS each also costs a handshake. That was not measured.

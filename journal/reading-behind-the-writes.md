# Limiting reads of the log so that writes stay fast

**Problem.** A replica's entries lie in [the shared log](one-log-per-broker.md) in fragments of about 40 KB, with twice as much of other replicas' between them.
[To be quick](rolling-restarts.md), a read took a whole MiB and threw two thirds away. On a disk of 200 MB/s a write then waited 5 ms behind each, and
[recovery never ended](recovery-that-does-not-feed-on-itself.md).

## The layout against the single fsync

A log for each replica lays its entries end to end, but syncs each by itself. `wal/examples/layout.rs` runs both on the real code: three replicas write 117 MB/s, and then one is also read back.
The shared log now reads only the fragments that it needs. Times are of a write, in ms. The real disk's cells hold three runs. Other runs shared the machine, though not that disk.

| disk | layout | writes a second | p50 | p99 | MB/s read back | bytes read for one | p99 meanwhile |
|---|---|---|---|---|---|---|---|
| real, local | shared | 3,000 to 3,200 | 0.33, 0.46, 0.48 | 1.0, 1.0, 0.8 | 321, 317, 355 | 1.07 | 3.3, 2.2, 1.8 |
| | apart | 3,300 | 0.52, 0.54, 0.52 | 1.5, 1.2, 1.0 | 315, 334, 328 | 1.06 | 2.5, 2.0, 2.1 |
| model of 200 MB/s | shared | 3,300 | 0.28 | 0.8 | 75 | 1.06 | 4.1 |
| | apart | 3,300 | 0.35 | 1.0 | 73 | 1.06 | 3.2 |
| the same, 0.7 ms away | shared | 490 | 3.0 | 4.5 | 67 | 1.11 | 7.4 |
| | apart | 2,700 | 1.7 | 2.8 | 73 | 1.06 | 5.0 |

**The shared log stays.** Reading was the reason to lay replicas apart, and for that it gains nothing. [Whole brokers](storage-trade-offs.md) were slower with a log for each shard, and its writes grow with the number of shards.

**But on a distant disk of little bandwidth it loses,** by 1.7 ms at p99, which we had not expected. It has one write in flight, so the disk idles while that travels, and the next write is larger for it.
Two writes in flight should mend that. It was not built, since recovery counts on only the last write being torn.

A read also used to begin up to 128 KiB before its first entry, at an entry of the sparse index. Each now ends at one, so the next wastes nothing.

## How many reads may be in flight

On a disk that is kept full, a write waits for about the reads in flight divided by the *spare* bandwidth. So 128 KiB cost over a millisecond. The figures are from the model of 200 MB/s, on a very busy machine.

| limit | MB/s read back | p50 of a write meanwhile | |
|---|---|---|---|
| 128 KiB, in order of arrival (`7c9c91a`) | 69 to 73 | 2.1 to 2.4 ms | A real broker read 10 to 30 MB/s when processors were short. |
| what the disk's least latency calls for | 45 to 52 | 1.1 to 1.2 ms | One read at a time, each waiting for a processor: 25 MB/s in a real broker, and its log filled. |
| by the writes, against their median | 66 | 1.3 ms | The machine's noise was blamed on the reads, so 30 MB/s in a real broker. |
| **by the writes, against their upper quartile** | 75, on a quiet machine | 2.2 ms | 40 to 50 MB/s in a real broker on the busy one, and its backlog drained. |

Strict priority for writes was only reasoned about: on a distant disk one is always in flight, so nothing would ever be read. Nor would `io_uring` help the model, which has to see each request.

That rule was the only one that kept draining everywhere, but it was not gentle. On the quiet machine a drain held ack p99 at 1.1 to 1.5 times calm, where 1.2 was wanted.

**Its yardstick drifted up.** A write that meets no read, but follows some, carries what piled up behind them. So each rise of the limit justified the next. Now only a write that is 5 ms clear of any read counts,
and reads pause for 25 ms in each second so that there are some, as BBR does to measure its round trip. A write may be a quarter of a millisecond late, where it had half. We changed both at once.

| on the model of 200 MB/s | MB/s read back | p50 of a write meanwhile | p99 |
|---|---|---|---|
| before, one run | 75 | 2.2 ms | 4.1 ms |
| after, on another machine | 71, 71, 70 | 0.66, 0.66, 0.64 ms | 1.7, 1.7, 1.3 ms |

A backlog of 65% now shrinks at about 0.9 W and not 1.6. Part of that is the slower reading, and part is that these runs end before the log's last jump.

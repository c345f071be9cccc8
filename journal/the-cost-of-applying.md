# What it costs to apply and to seal a batch

**Problem.** Three replicas apply every batch, and `peak` has 1.5 million a second. In a profile of three brokers at 0.6 of `peak`, the ledger took about 300 ns
for each batch on each replica, though a shard had only 4,000 rows. With the leader's tail and its answers, that was a third of the shards' threads.

**Roofline.** A batch needs a row of 28 bytes parsed, which is about 20 ns, and about 20 ns of rules. It touches ten cache lines in five levels: the partition, its table's
directory, the list of pages, the page and the row. If each level's lines are all asked for together, a line costs about 5 ns. So the floor of this design is about 40 ns
with warm caches, and 90 ns with cold ones.

## What was slow

We had believed that the table's size was the cost, because the benchmark showed 232 ns at 1.3 million rows. But a broker's caches are cold at any size: the records pass through
them between two entries. The benchmark now lets 300 small shards take turns, and that gave 250 ns too.

| cause | change |
|---|---|
| `Arc::make_mut` takes a locked instruction, twice for each batch. That waits for every earlier store, which on a leader is the copy of the last batch into cold memory. | The pages use `triomphe`'s `Arc`, which has no weak count and needs only a load. |
| The prefetching stopped at three levels, and waited for the others one batch at a time. | Each level has a short loop of its own. A small table's one page is listed inside its directory. |
| The loop that prefetched took three steps or four, by the address. The processor mispredicted that, and threw away the loads that it had begun. | The count depends only on the size. |
| The 32 tags of a page were compared one by one. | Eight are compared in a word. |
| The rare path took its arguments by address, so the usual path wrote them to the stack in pieces and read them back whole. Such a load waits for all earlier stores. | The usual path is a function of its own, and the rare one takes the header. |
| The ledger, the answer and the copy into the tail were one loop, so each waited for the others' misses. | Each takes 32 batches in a loop of its own, and the tail prefetches where they will go. |

`crates/core/shard/examples/apply.rs`, in ns for a batch, on a busy machine. The first and last columns are from one sitting, and the middle one from another.

| | before | with the first, second and fourth | with all |
|---|---|---|---|
| 10 shards of 1,332 rows, which stay in the cache | 123 | 69 to 97 | 53 |
| 300 such shards | 250 | 142 | 92 |
| 8 shards of 133,200 rows, as with keyed producers | 169 | 127 | 103 |
| 1.3 million rows | 191 | 209 | 154 |

The last change shows only in a broker. There the ledger, the answers and the tail's bookkeeping fell from 0.67 cores to 0.51, at 0.6 of `peak` on three brokers.

## Sealing

Each figure from a broker on this page is from one profile of five seconds, on a busy machine.

| change | by itself, at 0.6 of `peak` |
|---|---|
| An extent is read once to pack it, with prefetching. It was read twice. | Packing fell from 0.09 cores to 0.04. |
| A fast upload takes up to four pieces at each wake-up, so that its turns are 4 ms apart. One of 16 MB/s or less goes as before. | The background threads' switches fell from 0.08 cores to 0.04. |
| A delta is given up once the first eighth of the checkpoint has nearly all changed. | Not timed. With keyed producers it spares decoding and encoding the other seven eighths at every cut. |

Sealing random records now takes about 2 ns a byte. The kernel's send, one copy and two checksums are about 0.5 ns of that. No SHA is computed over the records.
The largest part of the rest is zstd on the tables of headers, which saves about 3% of the bucket, and page faults while the process still grows.

## All of it together

Nine brokers that each led a shard took full `peak` on a quiet machine of 32 cores, for 5 s after 4, three times on each commit. With the generator they filled the machine.
So the time that was freed became shorter waits, and the cores did not fall. With keyed producers the difference is within the scatter.

| | before | after |
|---|---|---|
| events: ack p99, ms | 24.4, 24.2, 21.3 | 21.8, 20.6, 19.4 |
| events: cores | 18.7, 19.3, 19.3 | 18.9, 19.4, 19.3 |
| keyed: ack p99, ms | 58.0, 37.7, 35.4 | 37.2, 34.6, 35.9 |
| keyed: cores | 17.9, 18.5, 18.8 | 18.3, 18.6, 18.8 |

## Compressing once

Events are compressed twice: an entry's records for the log, and a partition's for the bucket. Each took about 3 ns a byte. The second cannot reuse the first,
since an entry mixes hundreds of partitions and an extent has one. So the choice is between a cheaper first compression and none.

One thread with warm caches, in blocks of 48 kB. Each cell is the share that is stored, and ns for a byte. The machine was busy, so the times scatter by a third.

| | events | JSON of 1 kB | web logs | prose |
|---|---|---|---|---|
| zstd 1 | 0.23, 1.7 | 0.23, 2.3 | 0.19, 1.3 | 0.42, 2.9 |
| **zstd 1, a table of 1,024 and matches of 7 bytes** | 0.23, 1.6 to 2.2 | 0.24, 1.7 | 0.20, 1.2 to 1.7 | 0.49, 2.2 to 3.2 |
| the same at level -1 | 0.32, 1.4 | 0.32, 1.6 | 0.24, 1.1 | 0.76, 1.9 |
| the same at level -8 | 0.51, 1.1 | 0.47, 1.2 | 0.32, 0.9 | 0.91, 1.0 |
| LZ4 | 0.39, 1.2 | 0.38, 1.7 | 0.26, 0.9 | 0.60, 2.4 |

No setting is even twice as fast, and the faster ones store half as much again. The small table gains nothing here, but it does in a broker, whose caches are cold:
zstd's search on the shards' threads fell from 0.38 cores to 0.29. The log uses it. The bucket does not, since it keeps its bytes for months.

Not to compress the log at all is `log.compress=false`. Compression stays the default. A core compresses about 400 MB/s, which between zones saves several hundred times what the core costs,
and a compressed log outlasts an outage of the bucket three times as long.

## What failed, and what is left

- **Skipping compression while a shard's thread is full** was only reasoned about. The shard would see a backlog and nothing in flight. But it sees the same behind a slow disk that syncs
  everything at once, where compression is what helps. The thread's own load would have to be passed in.
- **Inlining the encoder of checkpoints** gained under a fifth, which was within the noise, and was not kept. It takes about 110 ns a row. With keyed producers and a log of 4 GB that is about
  0.3 cores in the cluster. An encoder for steady rows that does not unpack them might save half.
- **More spare room in a page** took a row's first batch under a new leader from about 1,100 ns to 820, for up to 18 bytes a row. It was not kept. That batch moves half a page, and so do a row's first five.
- **A table that is over five eighths full** makes the leader look up every batch once more, with no prefetching, before it admits it.

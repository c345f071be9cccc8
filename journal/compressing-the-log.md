# Compressing the log: zstd against LZ4 and nothing

**The problem.** Each byte of `peak` became 3.5 on the disks and 2.3 between brokers. On separate machines the links were full before anything else.
An entry holds hundreds of small records, which compress well together. But this work comes before the acknowledgement, on the shard's own thread,
so it is a real trade-off. [Packing extents](packing-extents.md) describes the data.

**The design.** The leader compresses an entry's records once. The table of headers stays plain, so a follower inflates nothing unless it has readers.
The leader keeps the plain records until it applies them, so it inflates nothing either. Two other places were only reasoned about.
The client threads see too few records at once, and a batch can still be refused after them. A job would put two more wake-ups before each acknowledgement.

## The measurement

Three brokers on a quiet machine of 32 cores, `peak` with events, 10 s after 3, three runs each. The producers linger 5 ms.
"Before" is the same binary held at cluster version 1. "None" packs extents, and leaves the log alone. This was before shards had threads of their own.

| for each byte sent | before | LZ4 | zstd 1 |
|---|---|---|---|
| between brokers | 2.28 | 1.02 | 0.69 |
| to the disks, padding and manifests included | 3.54 | 1.73 | 1.23 |
| on the busiest link, with clients and the bucket | 2.02 | 1.20 | 1.08 |

| limit | | ack p50, ms | ack p99, ms | MB/s a core |
|---|---|---|---|---|
| neither; 164 MB/s | before | 9.7, 7.9, 6.9 | 18.7, 15.2, 10.7 | 17.6, 17.5, 18.7 |
| | none | 9.5, 6.9, 7.1 | 19.4, 11.2, 17.8 | 16.1, 17.6, 17.0 |
| | LZ4 | 11.4, 7.5, 8.3 | 22.3, 19.9, 19.4 | 16.6, 17.4, 16.8 |
| | zstd | 8.3, 7.4, 7.7 | 47.0, 13.8, 15.0 | 17.3, 17.4, 17.7 |
| links of 260 MB/s, 84% full before; 108 MB/s | before | 10.7, 10.4, 11.0 | 114, 97.7, 109 | 14.8, 15.0, 13.7 |
| | LZ4 | 6.6, 6.5, 6.9 | 17.3, 17.3, 18.7 | 12.3, 12.3, 11.9 |
| | zstd | 6.2, 7.8, 7.0 | 12.3, 18.2, 17.8 | 13.3, 11.6, 11.7 |
| disks of 160 MB/s, 80% full before; 108 MB/s | before | 7.0, 7.0, 7.2 | 11.8, 10.3, 10.6 | 14.5, 14.1, 13.5 |
| | LZ4 | 6.7, 6.6, 6.5 | 10.1, 10.0, 9.6 | 12.4, 12.5, 12.6 |
| | zstd | 6.7, 6.5, 6.7 | 10.2, 9.7, 9.8 | 12.4, 13.0, 12.2 |

**Chosen: zstd,** on by default. We expected LZ4 to win where nothing is limited. It did not: what it saves in compressing, it seems to spend
on moving half again as many bytes. On the limited link its end-to-end p99 was 82 to 137 ms, against 19 to 31. LZ4 is at `285f00e`, as `log.compression=lz4`.

- **On full links** the p99 is six times lower. "None" was not run there, so some of that gain is the smaller uploads'.
- **On disks that were 80% full** we hoped for half the p99, and got 8% less. This disk is a smooth queue, so it delayed almost nothing at 80%,
  and the p99 was already near what linger allows. What was gained there is headroom: the same disks are now 28% full.
- **With neither limit** the medians are level, but the runs scatter too much to show a difference of 10%. The run of 47 ms was in a round in which the machine's host was busy.
- **The bytes** fell to 0.30 between brokers and 0.35 on disk. We aimed for a half, and at best a quarter. A quarter of what is left is the plain table.
- **One shard's ceiling** is lower for records that compress, since zstd runs on its thread. One broker with one shard, on 8 EPYC cores, was offered 460 MB/s of events in the shape of `bulk`.
  It took 338, 328 and 322 with that thread full. With `log.compress=false` it took all 460, and the thread was 54% busy. So zstd takes about 1.9 ms for each MB.
  More shards, or `log.compress=false`, get it back.

## Which bytes count

| counts | what |
|---|---|
| stored bytes | the quota, the pieces that are read and copied, and the sixteenth of the quota at which a range is cut |
| plain bytes | `seal.size`, `memory`, the entries in flight, and a follower's recent entries |

**No entry shrinks below a sixteenth.** It is padded instead. A topic of zeros would otherwise put thousands of ranges in one log, each with a
checkpoint in memory. It also means that an entry that claims to inflate further is malformed.

**Records that do not compress** are noticed by trying. Each failure doubles the number of entries that are then left alone, up to 64. Random data moved the same 2.31 bytes as before.

## What went wrong

- We first cut every range by its plain size, to change nothing else. A small log then held up to 250 ranges in place of 16, each with its own checkpoint and seal.
- The simulator's records were all dots, and some tests' all zeros. They would have gone on passing without ever filling a log. They are now noise, or either by the seed.
- One such test failed first, and the bug was older than compression. A truncation left room for one more checkpoint *of its own size*. If later ones were
  larger, a full log never drained. Plain batches of 3,000 bytes did the same; the test's 50,000 had missed it by luck. A replica now keeps room for the newest checkpoint that it knows of.

## To reproduce

```sh
# Add --links 260 or --disk 160 with --scale 0.33. For "before", add --set tuning.newest_version=1 ahead of `peak`.
scripts/bench --brokers 3 --bytes --bucket-in /dev/shm --set log.capacity=4GB --set seal.interval=3s \
  peak --scale 0.5 --warmup 3s --duration 10s --set data=events
```

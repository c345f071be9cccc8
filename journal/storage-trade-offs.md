# Trade-offs in storage, built both ways

| kept | the other side | added | removed |
|---|---|---|---|
| one log for each broker | one for each shard | 5a046d6 | 7413beb |
| direct writes | buffered | 980f9cc | 5e6080b |
| sealing from memory | reading the range back | 2398fa0 | 86e07bb |

One binary ran both sides, in rotating order, on a virtual machine of 32 EPYC processors whose one disk took every replica and the
bucket. A cell holds three rounds. Latency is of acknowledgements, in ms. Memory is the largest broker's, in MB. Disk traffic is the
machine's, warm-up included. Every run carried what was offered, gave producers no error, and passed the check of every record.

## The log

At 2398fa0, `scripts/bench --set log.capacity=4GB`, with `tuning.log_per_shard` or `tuning.buffered_log`. Each run measured 8 s.

| | p50 | p99 | broker cores | memory | thousands of writes |
|---|---|---|---|---|---|
| **half `peak`, 9 brokers** | | | | | |
| shared, direct | 15.1, 13.4, 9.6 | 37.0, 31.2, 28.8 | 15.3, 15.8, 16.0 | 285, 265, 283 | 192, 225, 254 |
| for each shard | 13.3, 15.2, 12.4 | 32.8, 34.2, 30.0 | 16.4, 16.0, 16.3 | 272, 274, 286 | 408, 332, 353 |
| buffered | 13.7, 14.5, 9.9 | 31.8, 34.9, 27.4 | 15.9, 15.4, 15.9 | 286, 279, 263 | 196, 181, 216 |
| **`bulk` at 300 MB/s, 3 brokers, 9 shards** | | | | | |
| shared, direct | 4.7, 3.7, 3.8 | 9.8, 7.4, 7.2 | 4.7, 4.2, 4.2 | 511, 501, 504 | 94, 129, 124 |
| for each shard | 6.1, 5.7, 6.9 | 10.3, 10.4, 12.8 | 5.5, 5.6, 5.2 | 559, 551, 569 | 418, 450, 358 |
| buffered | 5.3, 3.9, 4.4 | 11.6, 7.3, 8.0 | 4.7, 4.3, 4.3 | 530, 512, 494 | 83, 115, 91 |
| **quarter `replay`, the same cluster** | | | | | |
| shared, direct | 7.1, 6.6, 7.2 | 19.8, 10.8, 13.1 | 8.9, 8.5, 9.1 | 1,307, 1,305, 1,306 | 315, 327, 325 |
| for each shard | 8.6, 8.1, 8.4 | 32.8, 21.7, 17.6 | 10.7, 10.3, 10.5 | 1,360, 1,340, 1,341 | 1,040, 1,156, 1,094 |
| buffered | 7.5, 6.8, 6.9 | 18.9, 11.5, 23.8 | 9.1, 8.7, 8.7 | 1,298, 1,311, 1,310 | 289, 328, 320 |

The latencies of `peak` decide nothing: the generator itself sent 9 to 12 ms late at p99, on every side.

**A log for each shard lost.** Each had its own files, thread and fsync, and no replica waited for another's write. With nine
replicas on a broker that made over three times the writes, for a fifth more CPU, and was slower in all six rounds.
[The probe](one-log-per-broker.md) had the direction right and the size wrong: it showed 12 times the p99 or more, and brokers twice at most.
A disk for each shard was not tried.

**Buffered writes drew.** We expected the second copy to show on `bulk`, and it cost 2% of the CPU at most. An earlier trial
(ee50641, half `peak` on three brokers) had buffered ahead, with a p99 of 14.3, 10.9 and 16.2 against 31.6, 11.5 and 17.2, but
direct always ran first. Direct stays: it leaves the page cache alone, and buffered once fell behind for good.
A file system without `O_DIRECT` still gets buffered, synced writes.

## Sealing, and the size of a range

Three brokers, three shards and a 64 GB log, so that ranges reach `seal.size`. `peak` and `replay` are three of the design's ten shards:
`--scale 0.3 --set topics.count=12`, with 60 groups replaying. "Read back" is 256 MiB with `tuning.short_tail=32MiB`.

| | p99 | broker cores | memory | most unsealed, MB | PUTs |
|---|---|---|---|---|---|
| **`peak`, 10 s after 12, at 2398fa0** | | | | | |
| 256 MiB | 12.9, 9.6, 11.3 | 6.8, 6.4, 7.0 | 611, 586, 607 | 1,005, 880, 880 | 75, 75, 75 |
| read back | 9.9, 12.0, 18.9 | 6.7, 7.3, 7.8 | 723, 755, 731 | 1,115, 1,134, 1,125 | 75, 75, 59 |
| 64 MiB | 12.9, 20.1, 9.5 | 7.2, 7.2, 6.3 | 346, 344, 347 | 247, 247, 247 | 254, 254, 254 |
| 16 MiB | 16.8, 12.0, 9.8 | 7.0, 6.6, 6.5 | 280, 312, 280 | 81, 78, 79 | 1,039, 1,040, 1,042 |
| **`bulk` at 300 MB/s, 8 s after 5, at 2398fa0** | | | | | |
| 256 MiB | 9.6, 5.1, 15.6 | 4.6, 3.9, 4.6 | 645, 605, 647 | 1,081, 1,007, 1,004 | 170, 181, 170 |
| read back | 10.2, 5.4, 11.5 | 4.7, 4.3, 4.7 | 687, 686, 726 | 1,327, 1,127, 1,642 | 172, 167, 176 |
| 64 MiB | 5.9, 6.2, 8.0 | 4.2, 4.1, 4.4 | 432, 406, 414 | 263, 281, 277 | 562, 564, 562 |
| 16 MiB | 12.2, 13.7, 10.7 | 4.7, 4.2, 4.5 | 587, 618, 675 | 123, 132, 161 | 1,941, 1,954, 1,957 |
| **`replay`, 9 s after 32, at 05ea581** | | | | | |
| 256 MiB | 18.2, 13.0, 9.6 | 8.4, 8.4, 7.8 | 1,824, 1,921, 1,882 | 1,487, 1,470, 1,464 | 60, 58, 60 |
| read back | 18.1, 20.4, 10.9 | 9.4, 9.0, 8.0 | 1,745, 1,821, 1,808 | 1,717, 1,737, 1,714 | 72, 68, 69 |
| 64 MiB | 10.4, 12.5, 10.6 | 8.3, 8.5, 7.9 | 1,054, 1,063, 1,078 | 377, 374, 379 | 225, 228, 226 |
| 16 MiB | 15.2, 13.2, 9.8 | 9.7, 9.1, 8.0 | 1,053, 1,050, 1,045 | 109, 109, 117 | 936, 939, 937 |

By 05ea581 an upload was spread over time, which keeps its range in memory for longer. Memory there includes `cold.memory`.
The last two columns below repeat the replay with one shard, 10 s after 40, at 5e6080b, in memory on a crowded machine.

| `replay` | GETs per GB downloaded | slowest group's pace | one shard: GETs per GB | pace |
|---|---|---|---|---|
| 256 MiB | 668, 715, 719 | **0.00, 0.28, 0.33** | 717, 720, 711 | 1.00, 1.00, 1.00 |
| read back | 660, 673, 696 | 1.00, 1.00, 1.00 | 819, 710, 699 | 0.41, 0.97, 1.00 |
| 64 MiB | 536, 534, 545 | 1.00, 0.99, 1.00 | 579, 670, 606 | 0.99, 0.94, 1.00 |
| 16 MiB | 2,097, 2,171, 2,090 | 0.92, 0.92, 0.94 | 2,066, 1,870, 2,032 | 0.64, 0.93, 1.00 |

**Reading back lost,** for it hardly saves the memory that it is meant to. Objects are sorted by partition and the log is not, so the
range is whole in memory during its upload anyway. It also reads every byte from the disk, seals later, and must cut early for a reader
who falls out of the short tail. With three shards led by each broker (64 MiB ranges, an 8 MiB tail, `bulk` at 60 MB/s) it took 536, 490
and 467 MB against 478, 478 and 449. One pass over the log for each object would save memory, for eight times the reads, and was not built.

**Not explained at the time:** sealing from memory at 256 MiB fell far short of the replay's pace in all three rounds, where reading back did not,
though both write the same objects. With one shard and a longer warm-up it kept pace. Those rounds read 0.4 to 1.0 GB from the disk, so
one suspect is that a seek by time loads the oldest unsealed range even when its answer is sealed. [It did, and no longer does](seeking-into-history.md).

**64 MiB was the best size in these runs.** It took 200 to 800 MB less memory than 256 MiB and a quarter of the log, with no p99 that
the noise would not cover. We expected [four times the GETs](big-ranges.md) and got fewer, because a reader of a whole topic has its
pieces joined. 16 MiB is over the limit of 2,000 GETs per GB. What 256 MiB buys is under a third of the PUTs, a quarter of the index, and
large pieces for a reader of one partition. The last two were not measured here, and these runs did not change the default.
It stays at 256 MiB, since the index and the pieces are kept for 90 days, and its memory is within the target. A log under about 16 GB, such as
`weir dev`'s, cuts smaller ranges by itself.

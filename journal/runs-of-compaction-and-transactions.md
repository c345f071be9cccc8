# Runs of compaction and of transactions

## Compaction

A Kafka Streams store of 100,000 keys had 150 updates of 100 random bytes for each, in six partitions on three brokers. It was restored five times, and every value was checked.
Weir had its default settings, and a bucket that took 50 ms at the median. Kafka 4.4 was made to compact all that it could. Files were in memory, and the machine was busy with other work.

| broker | records restored | seconds: median (range) |
|---|---|---|
| Weir | 100,000 | 0.61 (0.56 to 0.67) |
| Kafka | 106,000 | 0.89 (0.62 to 1.37) |

| load | bytes rewritten for each byte produced | bytes read for each | memory of the largest broker |
|---|---|---|---|
| that store | 0.02 | 1.7 | 516 MiB |
| 11 million distinct keys in one partition, in one round | 1.0 | 3.0 | 609 MiB |
| 50 million in one partition, with values of 8 bytes, in five rounds that took 220 s | 3.2 | 7.3 | 640 MiB |

Those are single runs, and count bytes as the bucket stores them. At 0.3 of the workload `peak`, the ack p99 was 17 ms while the brokers rewrote 22 MB/s, and 20 ms without compaction.
That is one run of each on the same busy machine, so the difference is noise.

Full `peak` ran on nine brokers beside a table of 25 million keys, to which a Java producer wrote 200 records a second. These are single runs of 12 s after 5, one after another on one cluster.
The commit was `050d826d`, on a quiet machine of 32 EPYC cores, with files in memory.

| MB/s rewritten | ack p50, ms | ack p99, ms | broker cores |
|---|---|---|---|
| 193 | 12.5 | 214 | 16.8 |
| 22 | 16.2 | 223 | 18.5 |
| none | 15.0 | 223 | 17.8 |

The target is a p99 within 1.1 times that without compaction. These runs **do not show it**, because the last is itself over ten times slower than [`peak` on a fresh cluster](runs-of-earlier-commits.md#against-cluster-version-4).

The same runs at `63dcc17c`, on a quiet machine, no longer had that tail. The likely cure is [the wider window for a load that leaves no queue](a-busy-load-is-no-flood.md), but we did not bisect.

| MB/s rewritten | ack p50, ms | ack p99, ms | broker cores |
|---|---|---|---|
| 216 | 9.4 | 20.5 | 16.4 |
| 14 | 8.0 | 15.9 | 14.3 |
| none | 8.2 | 15.6 | 15.8 |

So the target is met at 14 MB/s and **missed** at 216, where the ratio is 1.3. One host spread its leads in the second run, because a producers' thread was full. That flatters both ratios: a fresh cluster had 11.2 ms.

```sh
scripts/compaction-figures table table-on-kafka keys peak
```

## Transactions

In `weir bench transactions`, 64 producers each write to 8 partitions in every transaction. Three brokers and the generator had 16 cores of a shared machine, and files were in memory.
Weir ran three times for 10 s. Kafka 4.4 ran once for 12 s, without fsync, after a minute of warm-up.

| broker | transactions a second | p99 from write to committed read |
|---|---|---|
| Weir | 11,094 to 11,361 | 10.1 to 10.4 ms |
| Kafka | 934 | 154 ms |

```sh
scripts/bench --brokers 3 transactions
scripts/bench --brokers 3 --kafka no-fsync transactions --warmup 60s
```

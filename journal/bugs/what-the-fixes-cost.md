# What the fixes of cluster version 4 cost in speed

Half of `peak` on three brokers, with one generator, on a machine of 32 EPYC cores that ran nothing else. The two commits took turns, four times each.

```sh
scripts/bench --weir BINARY --brokers 3 --bucket-in /dev/shm --set log.capacity=4GB peak --scale 0.5 --warmup 5s --duration 12s
```

| | 6cdd8af5 | 44d04233 |
|---|---|---|
| ack p50, ms | 6.2, 6.2, 6.3, 6.4 | 6.4, 6.7, 6.8, 6.7 |
| ack p99, ms | 11.6, 16.8, 12.5, 18.1 | 11.3, 12.5, 10.8, 12.6 |
| MB/s a core | 18.1, 18.3, 18.1, 17.5 | 18.0, 17.0, 16.8, 16.9 |

So the median acknowledgement takes about 0.4 ms longer, and a byte about 6% more processor time. The p99 varies more between runs than between commits.
No run had an error. Nothing was profiled or tuned. The likely causes are the [fingerprints of batches](other-records-under-the-same-sequence.md) and the [look at a segment's name](deleted-log-files.md) after each write.

A later series, with more of the fixes:

| | 6cdd8af5 | f2a8a717 |
|---|---|---|
| ack p50, ms | 6.1, 6.0, 6.0, 6.0 | 6.4, 6.6, 6.7, 6.5 |
| ack p99, ms | 10.2, 9.7, 9.4, 9.4 | 11.1, 11.8, 10.6, 12.3 |
| ack p99.9, ms | 15.4, 17.3, 13.9, 14.1 | 17.3, 33.3, 15.8, 20.2 |
| MB/s a core | 18.4, 19.0, 18.9, 18.6 | 17.6, 17.0, 16.8, 17.3 |
| PUTs in a run | 469, 468, 469, 471 | 1,656, 1,658, 1,656, 1,654 |

That is 0.55 ms at the median, 1.9 ms at p99, and 9% more processor time. The untimed first runs had a p99 of 10.7 and 16.4 ms.
There are 3.5 times as many PUTs. The likely cause is that expiring topics now lie apart in small ranges too, such as those of this 4 GB log.

A later series, on a noisier day:

| | 6cdd8af5 | 43bf0124 |
|---|---|---|
| ack p50, ms | 6.4, 6.4, 6.4, 6.2 | 7.1, 7.4, 7.0, 7.0 |
| ack p99, ms | 16.2, 21.2, 13.1, 12.2 | 22.5, 19.6, 20.4, 13.7 |
| ack p99.9, ms | 24.7, 28.0, 23.0, 17.6 | 33.2, 32.2, 28.8, 24.1 |
| MB/s a core | 17.5, 17.8, 17.7, 18.2 | 14.5, 15.8, 15.0, 16.2 |
| PUTs in a run | 468, 472, 474, 472 | 1,656, 1,654, 1,653, 1,658 |

That is 0.7 ms at the median, about 3 ms at p99, and 16% more of the brokers' processor time. The untimed first runs had a p99 of 11.1 and 13.3 ms.
Just after it, on a still noisier machine, af6557ec took 13% more processor time than 6cdd8af5, and its median was 11.0 ms against 8.7. So the share varies with the machine.

Another series, with a digest of each shard's log and with announced lengths between brokers:

| | 6cdd8af5 | 63e1ff87 |
|---|---|---|
| ack p50, ms | 6.1, 6.0, 6.2, 6.0 | 6.7, 7.0, 6.5, 6.7 |
| ack p99, ms | 12.5, 19.3, 12.8, 9.1 | 20.9, 14.0, 10.1, 13.8 |
| ack p99.9, ms | 21.8, 27.6, 20.0, 10.7 | 28.7, 21.0, 13.4, 22.6 |
| MB/s a core | 18.8, 19.3, 18.3, 18.8 | 17.2, 15.5, 17.1, 16.9 |
| PUTs in a run | 468, 474, 469, 469 | 1,654, 1,653, 1,653, 1,652 |

That is 0.65 ms at the median and 13% more processor time, both within what the earlier series found. The untimed first runs had a p99 of 18.1 and 29.5 ms.

The last series, of three runs each:

| | 6cdd8af5 | 4a746a70 |
|---|---|---|
| ack p50, ms | 6.1, 6.0, 6.2 | 6.7, 6.8, 6.8 |
| ack p99, ms | 10.6, 10.7, 10.6 | 11.5, 11.2, 14.6 |
| MB/s a core | 18.4, 18.9, 18.1 | 16.7, 16.5, 15.4 |
| PUTs in a run | 467, 471, 467 | 1,655, 1,655, 1,653 |

That is 0.6 ms at the median and 12% more processor time. The untimed first runs had a p99 of 17.0 and 10.9 ms.

What a fix costs in availability or in formats is in its own entry.

# What version 5's cures cost the main job

## The question

Version 5 replaced the producers' table, the fetch loop, the bucket's client and the connection's state. All four are on the main job's path.
The fixes of version 4 had cost 12% of the processor, so these were timed together before any work on speed.

## The method

b988c235 and 200d50c3 ran in turn, three times each, on a quiet machine with 32 EPYC cores and all files in memory. b988c235's generator drove both,
and every record was checked. The keyed runs add `--set producers.hubs.partitions_each=4000`.

```sh
TMPDIR=/dev/shm scripts/bench --weir BINARY --bucket-in /dev/shm --set log.capacity=4GB --brokers 9 peak --warmup 6s --duration 12s
```

## The result

| load | build | ack p50, ms | ack p99, ms | MB/s a core |
|---|---|---|---|---|
| `peak`, 9 brokers | b988c235 | 19.6, 14.2, 15.4 | 39.1, 28.5, 30.5 | 16.1, 15.4, 15.2 |
| | 200d50c3 | 13.0, 13.3, 14.2 | 26.1, 27.9, 30.4 | 15.8, 15.3, 15.3 |
| keyed, 9 brokers | b988c235 | 31.6, 21.9, 25.7 | 77.1, 45.3, 52.3 | 16.4, 15.7, 15.9 |
| | 200d50c3 | 25.9, 24.6, 26.8 | 50.5, 48.3, 54.2 | 15.9, 15.5, 15.6 |
| `peak`, 3 brokers | b988c235 | 7.5, 7.1, 7.7 | 12.8, 12.2, 14.2 | 24.0, 24.8, 24.1 |
| | 200d50c3 | 6.3, 6.7, 6.7 | 10.5, 11.1, 11.4 | 25.6, 24.5, 24.3 |

The host was busy during b988c235's first run: its processors waited for 18 s, against 1 to 4 s in the others.

With nine brokers nothing has changed by more than the runs differ, though the keyed load carried 1 to 3% less for each core in every pair.
With three brokers the p99 is about an eighth lower. No change was timed by itself here, so it is not known which one gave that.

## Twelve million pairs on nine brokers

The tests take one shard's share of the keyed producers, so the whole was run once at e1397fb6, with the `Fleet` of `tests/clients/test_many_producers.py`.
Nine brokers had the default `memory`, `log.capacity` and `seal.interval`, and 3,000 producers each wrote one batch to each of 4,000 partitions.

A hundred of them retried all their batches after two minutes. One broker was then killed and restarted, and a partition was moved twice. Six hundred retried after nine minutes.
Every retry got its first offset, and no batch was refused but for the want of a leader. No broker took more than 630 MiB.

# Subscriptions that stand, and three trials that gained nothing

**Problem.** With 100,000 partitions on nine machines, tail fetches were the brokers' largest cost, and all of it was work for each partition. `production` has 4,000, and hid that.
Most of those partitions are neither busy nor quiet: one fetch in ten or a hundred has news of them. Each record took its partition out of its [subscription](subscriptions-for-quiet-partitions.md).
The session then located it again, named it in six more fetches, and put it back. So a record cost about a dozen looks, and each missed the processor's cache.

**Roofline.** A record needs one look: its bounds, its bytes and its place in the response.

## The options

Only the last was built.

- *Serve fetches off the shard's thread.* In a profile of `production`, reads were 8% of the shard threads, applying 23%, packing 10%, and sockets and wake-ups about 40%. It would move the looks, and save none.
- *A pool of buffers.* Page faults were about 1% of the shard threads, and less of the sealing.
- *Return to the subscription after fewer fetches.* That leaves the locating, and the removal and insertion at the shard.
- **A partition stays in its subscription while its consumer reads it to the end.** The next fetch carries only its new offset. It is taken back after six such fetches in a row, since naming a busy one is cheaper.

The shard now asks the catalog about a subscribed partition only when it reads it, or after the topics have changed. A session searches a compact list of numbers, and not its positions.
A commit that repeats a stored offset no longer writes it. These three were not timed apart.

| it meets | what happens |
|---|---|
| a transaction | A consumer stays only if the last stable offset is the end. |
| a seal, compaction or a slow bucket | Records from the bucket, or too few, take the partition back. |
| a move, a restore, a revival or undeletion | As before, the shard looks at the whole subscription, and a refusal takes the partition back. |
| a quota | A fetch that gets no turn leaves its moves for the next. |
| an upgrade | Nothing that is stored or sent has changed. |

**A bug that this would have made common.** A subscribed partition with fewer bytes than `fetch.min.bytes` was not watched for more. Its fetch waited out `fetch.max.wait.ms` although the bytes had come.

## What it gained

`wide` has 40,000 partitions, three groups of nine, and 39 MB/s, under `production`'s conditions. Three rounds ran in turn on 32 cores, whose host had other work.

| | 8f29153f | after |
|---|---|---|
| brokers' cores | 16.75, 14.06, 16.47 | 10.04, 9.85, 10.25 |
| of the consumers' threads | 3.98, 3.57, 4.08 | 1.91, 1.91, 1.96 |
| of the shard threads | 7.71, 6.72, 8.27 | 4.82, 4.69, 4.91 |
| ack p99, ms | 19.8, 15.2, 18.0 | 15.4, 15.5, 14.8 |
| end-to-end p99, ms | 36.1, 43.6, 48.4 | 49.5, 44.5, 50.2 |

The host disturbed the first and third runs of 8f29153f, whose producers' threads also took a quarter more. So the fair gain is that of the second round, 30%. We did not find why the end-to-end p99 is no better.
`production` showed no gain, and one run of `peak-beside-quiet` took 17.0 cores, as before. There the producers' and the shard threads take the extra cores, and the consumers' threads under one.

## The trials

Each round is `production` for 15 s after 11, as ack p99 in ms and brokers' cores. The host was busy until the third round, so only that one compares well.

| | first | second | third |
|---|---|---|---|
| 8f29153f | 62.8, 17.17 | 47.8, 16.43 | 22.0, 16.69 |
| [reads ride on the replication](a-shard-that-only-orders.md#reads-that-ride-on-the-replication) | 58.7, 15.63 | 32.3, 16.71 | 21.2, 16.75 |
| and staggered cuts, and a pace that counts all waiting partitions | 50.1, 16.18 | 27.1, 16.90 | 21.2, 16.78 |
| and `tuning.fetch_pace=16ms` | | 17.7, 14.98 | 18.9, 15.86 |

- **Riding** gained 4% of the p99 and no processor time, so it stays out.
- **Staggered cuts.** We guessed that nine shards which pack their ranges together make the p99. But every second has about the same p99, with the stagger or without.
- **A pace of 16 ms while the shard threads are over 60% busy** followed from the last row. It was timed with the generator's senders in real time, which left the brokers short of processors: the p99 was 80 to 104 ms without it, and 77 to 107 with it.
  It saved nothing in `wide`. In one pair of `peak`, it raised the end-to-end p99 from 18 to 26 ms, and the cores did not fall.

## What stands in the way

- **`production`'s profile is flat.** Besides zstd, no function has 5% of the shard threads. Halving the number of fetches saves 5 to 11% of the cores, which bounds what cheaper fetches could give at about twice that.
- **At 1 GB/s the [hottest partition's reader](a-reader-at-its-limit.md) still falls behind,** by 0.4 s in each second. In three calm runs the median record was only 12 to 15 ms behind its ack, and the consumers' threads took 1.6 cores.
  Eight of the generator's reading threads did as well as its default. That reader needs a fetch every 19 ms, on a machine where 20 to 30 threads wait for a processor.
  Such a fetch now wakes its shard at once, where it waited for the next entry. That is untimed, because its one run did not carry the load. Nor did four of seven runs without it.
- **A fetch without a session still names every partition,** and librdkafka has none. A session that forgets a partition starts over.
- **A commit looks each offset up three to five times** in a tree, on a shard's thread. Those of `wide` have 4,400 offsets each.

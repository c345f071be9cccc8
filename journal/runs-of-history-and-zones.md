# Runs of history in the bucket, and of reading in one's zone

## History in the bucket

These are single runs against the local bucket, on a 32-core machine that was running two to five times as many threads.
That does not affect the counts, but the speeds are on the low side. All are of `6cdd8af5` or earlier commits, which were not recorded.

| | wanted | measured |
|---|---|---|
| the catalog at 90 days and 4,000 partitions | under 100 MB | 25 MB encoded, 68 MB in memory |
| a broker's start on it, until Metadata lists every partition | under 5 s | 0.26 to 0.51 s in four starts, within 190 MB, when it was encoded in 40 MB. Now its history decodes in 0.17 s, on a busy machine |
| any offset, time or size | 3 index reads | 3, each of one page. A page of 63 extents is 4,704 bytes and decodes in 17 µs |
| deletion at 100 objects a second, twice peak's, with 20 s of retention | flat | 330 to 530 MB held from 40 s to 240 s, of 2,600 written |
| the same with 10 s | flat | 230 to 410 MB, of 1,700 |
| maintenance alone at 90 a second, with 60 s of retention and a slow bucket | flat | at most 169 s of objects, for 18 simulated minutes |
| sealing to a slow bucket, a range every 2 s on each shard | keeps up | at most 140 MB unsealed in the first 45 s, and 142 in the next; 2,250 written |
| the same, every 9 s | keeps up | 66 MB, then 68; 490 written |
| draining after 30 s without a bucket | 3 times ingest | 4.2 times, or 3.2 net of what arrived meanwhile |
| the backlog of that outage, two minutes later, with 1.3 times the requests that the load needs | halved | 65 MiB became 26, and in a later run 67 became 7; 8 are usual ([more](sealing-under-a-throttle.md)) |
| one partition's replay at 50 ms | 100 MB/s | 271 from the reader; 158 through a broker, with its producer running |
| whole topics, at peak's range size | 2,000 GETs per GB; 1.2 bytes per byte | 512; 1.02 |
| 200 paced readers | the same | 800; 1.15 |
| a broker's growth under 200 replaying groups | within `cold.memory` | 90 MB of 128, 294 of 400, 771 of 1,074; but 41 of 32 |
| `replay` x0.33 on three brokers: the slowest group's share of its pace | 0.9 | 1.00 in three runs |
| the same: ack p99 of the median second, against calm | 1.25x | 1.04, 1.08, 1.04 |
| the same, run again: ack p99 of the whole replay, against calm | 1.25x | 2.8, 2.8, 2.1: **missed** ([more](recovery-that-does-not-feed-on-itself.md#what-it-came-to)) |
| `replay` x0.06 with `cold.memory=256MiB`: the slowest group's pace | 0.9 | 0.99, 1.00, 0.99 ([more](replays-in-a-crowd.md)) |
| 200 groups seek 100 partitions by time, in a history ten times `cold.memory` | 10 s, no error | no error; 0.4 to 1.0 s with 256 MiB, and 3.0 to 3.4 s with 32 ([more](concurrent-searches-by-time.md)) |

The start was timed once, by hand: one broker, its log in memory, and a `weir found` patched to plant that history in the first checkpoint.
Its shards had no logs to match, so the time leaves out their recovery.

A slow bucket takes 0.5 s at p50 and 2 s at p99. Its effect on acknowledgements is in [runs-of-earlier-commits.md](runs-of-earlier-commits.md#every-run).
Of `cold.memory`, up to a quarter pays for connections and two fifths of the rest for the allocator. Real S3 was never tried.

The figures for deletion are from when a range kept 64 topics apart, so that run now makes far fewer objects.
They are also from before `backup.window`, so the bucket now holds that window's records as well.

```sh
cargo build --release
cargo test -p weir-bucket --release ninety_days -- --nocapture
cargo run --release -p weir-cold --example replay -- partition topics crowd
scripts/bench --brokers 3 --shards 10 --set seal.size=4MiB \
  peak --scale 0.025 --duration 240s --set topics.config.retention.ms=20000
scripts/bench --brokers 3 --set seal.size=16MiB --faults '{"latency_ms": {"p50": 500, "p99": 2000}}' \
  peak --scale 0.06 --duration 90s     # and 0.013, for a range every 9 s
```

With 64 equal neighbours that were released one at a time, erasure copied 3.6 to 4.1 bytes for each byte stored.
In virtual time, at 300 ms a request, the search for orphans lists over 4,100 keys a second. That is under a day for the 350 million objects of 2.3 PB, without the reads of the index.

The cost of PUTs grows with the topics that each shard keeps apart. With 500 such topics on every shard, `peak` would take about 1.5 billion a month.
With neither compression nor `client.rack`, as at cluster version 1, the month of [the sizing example](../docs/sizing.md) came to $210,000.

## Reading in one's zone

`fleet` on nine machines in three zones, 1 ms apart. Their host took up to half of a machine's processors, and each p99 follows that.
[The journal](where-a-followers-readers-lose-time.md) has every run, also at twice this rate.

| at a tenth of `fleet`, 30 MB/s | from leaders, 3 runs | with `client.rack`, 3 runs |
|---|---|---|
| bytes fetched across zones | 68, 67 and 66% | 0, 2 and 0% |
| ack p50 | 12, 12 and 14 ms | 14, 12 and 12 ms |
| ack p99 | 22, 30 and 38 ms | 41, 47 and 30 ms |
| end to end p50 | 16, 16 and 20 ms | 25, 22 and 19 ms |
| end to end p99 | 34, 43 and 56 ms | 65, 70 and 46 ms |
| brokers' cores | 8.4, 8.0 and 7.9 | 7.7, 7.9 and 8.0 |

Bytes cross zones while a broker limps or restarts, which sends its readers to leaders. With one restarted under load, no record was later than 450 ms.

Records arrive later than from leaders, since a follower hears of a commit one hop later and asks its leader before each answer.
The targets of 5 ms more end to end and 10% more for acknowledgements, both at p99, were **missed** in two of these three pairs.

Six groups on one hot partition, on links of 100 MB/s: acknowledgements hold up to 9 MB/s from the leader alone, and up to 16 MB/s with racks.

```sh
scripts/bench --brokers 3 --shards 1 --racks 3 --links 100 --set seal.size=16MB \
  workloads/hot.toml --scale 1.6 --set consumers.tail.client_rack=true
```

These are single runs of `tests/clients/test_racks.py`, and say how long records were held up.

| client | setting | its follower is cut off | its follower dies |
|---|---|---|---|
| Java | `client.rack` | 0.4 s | 0.1 s |
| librdkafka | `client.rack` | 0.4 s | 0.1 s |
| franz-go | `kgo.Rack` | 0.4 s | 0.3 s |
| sarama | `RackID` | 2.5 s | 2.1 s |

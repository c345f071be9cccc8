# The arithmetic of size and cost

[The manual](../docs/sizing.md) gives the results. This is how they were worked out.

The example is the load that Weir was designed for, [a parcel carrier's busiest hour](job-and-target.md): 300 MB/s of records, which is about 400 MB/s with the headers of its very small batches,
uncompressed. Each record is read six times, and kept 90 days.

Weir compresses records itself, so the bill depends on what they hold. These figures were measured with `weir bench peak`, for each byte of keys and values.

| | JSON events | random bytes, the worst case |
|---|---|---|
| in one replica's log | 0.35 | 1.15 |
| between brokers | 0.69 | 2.31 |
| in the bucket | 0.29 | 1.10 |

`weir status` shows your own ratios. Those are for each byte of batches, headers included, so they are about a quarter lower. The machines below are sized for the worst case.

| for each of nine brokers | needs | so give it |
|---|---|---|
| disk | 135 MB/s of fsynced writes for its three replicas, and 220 if it takes on two of a lost broker's | 500 GB, 300 MB/s and 6,000 IOPS |
| network | 400 MB/s out to followers, the bucket and consumers, and up to `cold.bandwidth` for replay | 10 Gbit/s, sustained |
| memory | the setting `memory`, and room for its clients' connections | 32 GB |
| cores | measure your own batches with `weir bench` | 8 |
| open files | three for each client, 120,000 for the example's vans, 6,528 more, and two for each segment of a log that has over 1,024 | 1,048,576 |

**Count connections as stock clients make them.** A producer connects to every broker that leads a partition which it writes, and with
the default partitioners that is every broker. It keeps more for its bootstrap address and for Metadata, and a consumer one more for
its group. franz-go opens one to a broker for each kind of request. So allow three for each client on each broker. At the limit, a
new client takes the place of the connection that has been idle longest, and `weir status` says so.

**Give the disk 1.7 times what the broker writes,** counting the replicas that it may take on. Catching up gets only what the writes leave.
A broker reads back the third of a backlog that it leads. So by arithmetic, below 1.35 times, its log goes on growing until the end of a long drain.
At 120 MB/s of writes, on a modelled disk of 200, [we measured](recovery-that-does-not-feed-on-itself.md#what-it-came-to):

| after | |
|---|---|
| a restart with SIGTERM | 3 to 4 s to be in sync |
| a crash | about 15 s to be in sync |
| 20 s without the bucket | 14 s to drain |
| a minute without it | the log shrinks at 0.85 of the rate at which it grew |

- Allow 3,300 IOPS for the writes, and one more for each 35 KB that is read back: 5,400 on that disk.
- Prefer a disk that answers quickly. With 0.7 ms for each request, the median write on that disk took 3 ms, and with none 0.3.
- A start reads all that the log holds. That is 2 s after a clean stop and 8 s after a crash, but over a quarter of an hour for a full log of 400 GB at 300 MB/s.

**`memory` is a bound, and in calm a broker uses a fraction of it.** Each replica of a shard gets an even share. Ranges are smaller than `seal.size`, which costs more requests to the bucket,
unless there are about 2 GiB for each replica, besides `cold.memory` and an eighth of the whole. A shard's [table of producers](../docs/operations.md#too-many-producers) is part of its share. Connections and the catalog have bounds of their own, and come on top if they are large.

**The log buys time without the bucket.** Three quarters of `log.capacity` are shared evenly by a broker's replicas, and
producers are slowed when one has used 70% of its share.

| | each of three replicas takes | the default 64 GB lasts | the example's 400 GB lasts |
|---|---|---|---|
| JSON events | 11.5 MB/s | 16 minutes | 101 minutes |
| random bytes | 38.5 MB/s | 5 minutes | 30 minutes |

A month at that peak, day and night, at us-east-1 list prices as we remember them. Check them before you budget. The month brings 0.79 PB, and 90 days hold 2.33.

| a month | | JSON events | random bytes |
|---|---|---|---|
| bucket | 0.68 or 2.57 PB at $0.021 a GB | $14,300 | $53,900 |
| PUTs, with 40 topics | 170 million | $850 | $850 |
| machines | nine m6in.2xlarge | $3,700 | $3,700 |
| disks | nine gp3 volumes | $560 | $560 |
| replication between zones | 0.55 or 1.82 PB at $0.02 a GB | $10,900 | $36,400 |
| **Weir** | | **$30,000** | **$95,000** |
| producers in another zone than the leader | two thirds of 1.05 PB at $0.02 a GB | $14,000 | $14,000 |
| six readers, [with `client.rack`](../docs/racks.md) | allowing 1% to cross zones | $1,300 | $1,300 |
| **in all** | | **$46,000** | **$111,000** |
| in all, without `client.rack` | two thirds of the readers' bytes cross zones, for $84,000 | $128,000 | $193,000 |
| in all, without compression either | as at cluster version 1 | $210,000 | $210,000 |

PUTs grow with the topics that each shard [keeps apart](../docs/history.md#when-the-bytes-go). With 500 active topics on every shard they would be about 1.5 billion, or $7,500.

One full replay of 30 days adds 1.5 billion GETs, or $620. Without `client.rack` it adds $14,000 more.
When 200 groups each replay a month of one of 40 topics, that is five such replays: $3,100 at most with `client.rack`, and $73,000 without.

Nearly all of it is in proportion to bytes. A load that averages a third of its peak costs little over a third.
Clients send and fetch their batches as they are, so only compression in the producers lowers their traffic.

Through a NAT gateway, at $0.045 a GB, the example's uploads would cost $10,000 to $39,000 a month.

## The bill with measured traffic between zones

The manual's column for JSON events takes its traffic from [`production` at `839e4a58`](figures-of-earlier-versions.md#commit-839e4a58-against-cluster-version-6), in place of the figures above.
That load has TLS, some keys and some compression, at half of the example's rate. Each byte that crosses a zone, for each byte of keys and values, costs $15,800 a month: 0.79 PB at $0.02 a GB.

| | bytes for each byte | a month |
|---|---|---|
| replication | 0.84, measured | $13,300 |
| producers | 0.97, which is the measured 1.81 less replication | $15,300 |
| both, if producers write in their own zone | 0.89, measured | $14,100 |
| six readers without `client.rack` | two thirds of six times the measured 1.37 | $86,600 |

With the other rows unchanged, the total is $49,000. It is $35,000 if producers write in their own zone, and $135,000 if no client names its zone.

## The limits on counts

| what | limit | before `weir upgrade finish` | beyond it |
|---|---|---|---|
| topics | 150,000 | 10,000 | POLICY_VIOLATION (44) |
| partitions | 1,500,000 | 200,000 | POLICY_VIOLATION |
| partitions of one topic | 10,000 | the same | INVALID_PARTITIONS (37) |
| users | 1,500,000 | 200,000 | POLICY_VIOLATION |
| ACLs | 3,000,000 | 400,000 | POLICY_VIOLATION |
| ACLs of one user | 4,096 | the same | POLICY_VIOLATION |
| members of one group | 4,096 | the same | GROUP_MAX_SIZE_REACHED (81) |

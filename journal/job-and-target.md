# The workload and the latency target

**The problem.** Weir is built for Quillmark, an invented parcel carrier. Its vans and sorting hubs send
scans and positions through stock Kafka clients, and it keeps them for 90 days. On replicated disks that
history costs too much. In a bucket it is cheap, but a bucket answers in 50 ms to 2 s, and a producer must
have its answer in tens of milliseconds.

| | Quillmark | designed for |
|---|---|---|
| brokers, shards | 9, 10 | 90, 100 |
| peak | 2 million records a second, 300 MB/s | 3 GB/s |
| partitions | 4,000 | 40,000 |
| producers | 40,000 vans and 300 hubs | 400,000 |
| groups | 1,200, which read each record six times | 12,000 |
| replay | 200 groups at once, 3 GB/s in all | |
| history | 2.3 PB | 23 PB |
| log on each broker | 64 GB | the same |

The last column guided the design. It has not been run.

**The job** is to acknowledge those records, fsynced on a majority, while consumers follow the tail and
others replay history. [The promises](../docs/promises.md) come before any speed.

**The target** is the 99th percentile from produce to acknowledgement, as the client sees it: 20 ms at
peak, and no partition more than 1 s without an acknowledgement when a broker dies. Once nobody would notice
that wait, what counts is acknowledged MB/s for each broker core.

## Why this load is hard

A record is 150 bytes and a batch holds one to three. So the work is in requests, half a million a second
or more, and not in bytes. A server that does nothing at all spent 9 µs of CPU on a loopback request, which is five
cores at that rate. Published benchmarks mostly use records of 1 KB in large batches, so `workloads/` has both shapes:
`peak` and `bulk`. It also has `replay`, and `fleet` with a connection for each van.

Apache Kafka 4.4 was measured before Weir was begun, on nine machines of eight cores, with no tiering. These are single runs on
shared machines: they show the size of the gap, and are no basis for a claim.

| workload | fsync | acknowledged MB/s, of offered | p50 | p99 | MB/s a core |
|---|---|---|---|---|---|
| `peak` | no | 300 of 300 | 328 ms | 467 ms | 8.9 |
| `peak` | yes | 260 of 300 | 2.7 s | 44 s | 6.5 |
| `peak`, a broker killed | no | 298 of 300 | 426 ms | 9.7 s | |
| `bulk` | no | 200 of 200 | 44 ms | 83 ms | 10.4 |

With the broker killed, the longest gap was 12.2 s. On dedicated hardware Kafka has a published p99 of 5 ms for the shape of `bulk`, without fsync.

## The shape that follows

The shape was given with the job, and the others were not built.

| shape | why not |
|---|---|
| acknowledge from the bucket | Each produce waits for a PUT, and a slow bucket slows them all. |
| a replicated log for each partition | Batches this small leave little for an fsync to share, and a partition takes half an hour to fill a 128 MiB object. |
| **a few shared Raft logs, sealed into the bucket** | Chosen. The price is that an object mixes partitions, and needs [an index](tiered-index.md). |

Three failures appear only at this scale, and much of the design answers them. A slow bucket fills the log in
minutes. A leader stops between its upload and the record of it, with 400 partitions on the shard. And replay takes
whatever it is given, while producers are at their peak.

**A result counts** only if every answer was checked, sealing kept up to the end, all brokers' CPU was counted, and the
generator was not the limit. Load is offered on a schedule, and latency runs from when a record was due.

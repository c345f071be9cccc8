# The state of producers that write to every partition

**Problem.** In `peak` each producer writes to 40 partitions. A real one that keys its records by parcel writes to all 4,000. We ran twenty
shapes of load other than our own four, and this one broke. On three brokers at 90 MB/s, producers were told **three million times in 20 s** that they were
unknown, and ack p99 was 116 ms. The generator starts a new epoch and carries on. librdkafka can stop for good, or write duplicates.

A shard kept 100,000 pairs of producer and partition, a bound meant for a flood of short-lived producers. Three hundred live ones make 1.2 million.
So each cut forgot most of them, their return brought the next cut forward, and each cut encoded the table on the node's thread.

## Options

- *Only raise the bound.* A cut would stop all three replicas at once for about 40 ms, going by the 100,000 that [we had timed](scale.md). Reasoned about.
- *Remember only a producer's last sequence number.* A third of the size, but a duplicate could no longer be told its offset (I2). Reasoned about.
- *Encode a little at a time, and each row just before it changes.* The smoothest, and a second state machine inside the ledger. Reasoned about.
- **Share the tables with the checkpoint, and copy one when it is next written.** A cut then costs a pointer for each partition, and a job does the
  encoding (`shard/checkpoint.rs`). The copying is 30 KB at a time. The bytes are the same whichever thread makes them, so the simulator is undisturbed.

With that came three more changes:

- A pair takes 64 bytes, not 96. A producer's last five batches are consecutive, so one sequence number and five counts describe them.
- A cut no longer looks at every producer to find the expired. Each partition knows how old its oldest can be.
- **The bound left the format.** It was a constant that every replica applied at each cut, so changing it changed what old entries meant. That is why the format is
  now 3. Now the leader proposes a number (`shard-machine/leader/forgetting.rs`), which follows its quota, up to 500,000.

## Figures

Single runs on the Xeon. The first three shared it with builds.

| three brokers, 400,000 pairs a shard | refusals | ack p99, ms | in the later seconds | largest broker, MB |
|---|---|---|---|---|
| before, 90 MB/s | 2,974,159 | 116 | 70 to 86 | 623 |
| tables shared | 0 | 47 | 10 to 36 | 1,320 |
| rows of 64 bytes | 0 | 42 | 12 to 43 | 1,211 |
| 150 MB/s, on a quiet machine | 0 | 62, 74, 143 | 10 to 24 | 1,300 |
| the same, [with memory touched ahead](page-faults-and-new-segments.md#slabs-were-not-enough) | 0 | 46 | 10 to 24 | 1,332 |

About 400 MB of the growth is the tables and their copies. The rest is ranges of full size, which the early cuts had kept small.

**The wrong guess** was that encoding was the whole stall. The first ten seconds stayed bad, and that was the node's thread touching fresh memory as the tables grew.

**A review found a loop.** One producer has the same age in all its partitions, and is kept in all or in none. With a small log and thousands of partitions, forgetting
could leave the count above the bound, and the leader asked again at every commit. It now allows for what the last attempt spared.
It also saw that ages counted only the whole seconds of each range. On a shard that cut more often they stood still, and a flood pushed out the lowest ids, live or not.

## What is left

- Each cut still costs 10 to 15 ms at this size: the copies, and then the checkpoint's way through the log of all three replicas at once. We did not time the two apart.
- Each unsealed range keeps its checkpoint in memory. In a long outage of the bucket, that can be 60 of 12 MB for each replica.
- Beyond 500,000 live pairs the first problem returns. More shards are the cure.

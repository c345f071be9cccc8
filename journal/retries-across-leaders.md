# Retries across leaders: why five remembered batches are not enough for Java

**The problem.** In long storms of faults Java's producer stalled some partitions for `delivery.timeout.ms`, and then failed records that had been stored.
For a while we listed that as a quirk of unknown cause. A proxy that drops answers to Produce shows it every time:

1. Batch N commits at leader A, and its answer is lost.
2. Java learns of leader B, and sends it N+1 to N+5. Its limit of five requests in flight is for each *connection*, not each partition.
3. The request to A times out, and Java retries N. That is no longer among the last five, so it is "out of order".

Java then retries N until it expires. If B's answers were lost too, it starts a new epoch and stores everything again, with no error.
Kafka remembers five batches too, and has the same stall.

## Options

| option | verdict |
|---|---|
| Answer an old sequence number with DUPLICATE_SEQUENCE_NUMBER, which clients take for success. | It vouches for a batch that nobody has compared, and gives no offset. Reasoned about. |
| Remember more batches. | No number is enough: Java goes on for 30 s, at hundreds of batches a second. Reasoned about. |
| Search the log for the batch. | It may be in the bucket by then, and any client could cause such searches. Reasoned about. |
| Keep each partition's whole table as it was when a leader began. | Free in time, since checkpoints share the tables already. But every change of leader adds a copy of every idle producer to each checkpoint. An experiment showed that it cures the stall. |
| **Copy a producer's row before its first batch under a new leader.** | Chosen. Only producers that go on writing need a copy. |

Whatever a client still waits for from a leader is among the last five that this leader took from it. So one copy for each change of leader is enough,
however many come in a row. A move to another shard counts as one, and the copies travel with the partition. They are kept for ten minutes.

The check needs no new field in a row. A row is from an earlier leader if its newest offset lies before the offset at which the present leader began.

The copies have a bound of their own. Under one bound for both, a failover on a shard with 400,000 live pairs would evict producers at the very moment when they retry.

A disaster uses the same place. The rows of the last seal no longer say what comes next, but they still recognise a retry of a batch that was kept.
A revival can move a survivor's last records past the hole, and the copies then answer with the new offsets.

**A wrong guess, found in review:** that the ledger's clock is fine enough for ten minutes. It moves only at a cut, by the whole age of the range. With a long
`seal.interval`, or after an outage of the bucket, one cut made a batch of a second ago look half an hour old, and its row was not copied. Now a row is copied if it
could be recent, allowing for the longest range. And the ten minutes of a change of leader begin at the first cut after it.

## Figures

`cargo run --release -p weir-shard --example apply`, with 390,000 pairs of producer and partition. Medians of five runs, on a machine that was busy with builds.

| | before | after |
|---|---|---|
| a batch | 142 ns | 144 ns |
| a pair's first batch under a new leader | 190 ns | 690 ns |
| later batches | 141 ns | 143 ns |
| the checkpoint, in the ten minutes after a change of leader | 8.1 MB | 15.7 MB |

So at that size a failover costs each replica 0.2 s more in all, spread over each pair's first batch. We did not look into how much of that is fresh memory.

## Why the simulator had missed it

Its producer waited for all its answers before it looked for a new leader. The new one (`sim/clients/stock_producer.rs`) keeps a connection for each broker,
as Java does, and those lose answers or requests. With the copy taken out, 11 of 60 random seeds fail.

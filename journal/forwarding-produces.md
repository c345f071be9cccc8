# Forwarding produces from one broker

**Problem.** With [leads gathered](gathering-leads.md), `peak` still sends 158,000 produces a second to three leaders, and their producers' threads take 4.6 cores.
Half of that is the kernel's, and a third is one `send` for each answer. Outside the kernel only copying takes over 2.3%. So only fewer requests can gain much.

**What was built.** In [the patch](patches/forwarding-produces.patch), which is against 3e6cb107, Metadata names one broker for every partition. That broker validates each batch.
Its machine for each shard sends the batches to the leader in numbered blocks, on the lane that carries entries. A block is never sent again, and a leader takes only the next one.
Consumers are sent on to the real leader as to a preferred replica (KIP-392), and look-ups of offsets are forwarded.

The generator's check of every record passed in each run. The patch is a trial: it has met no fault, stock client or simulator, and it forwards neither transactions nor searches by time.

## What it came to

A quiet machine of 32 cores ran nine brokers with their files in memory, for 5 s after a warm-up of 3 s. The forwarding broker had four producers' threads. Rows with a range are three runs, and the others one.

| load | forwarded | thousands of produces/s | producers' threads, cores | shard threads, cores | all cores | ack p99, ms |
|---|---|---|---|---|---|---|
| `peak` | no | 158 | 4.6 to 4.7 | 6.6 to 7.1 | 14.2 to 14.9 | 10.8 to 15.4 |
| | at once | 56 | 2.8 to 2.9 | 8.2 to 9.0 | 14.1 to 15.2 | 10.9 to 14.0 |
| | on ticks of 1 ms | 56 | 2.6 to 2.9 | 6.9 to 8.2 | 12.4 to 14.4 | 10.4 to 12.8 |
| | the same, by two threads | 56 | 2.0 | 6.2 | 11.5 | 49.9 |
| `peak`, with entries 2 ms apart | no | 158 | 4.4 | 4.6 | **11.8** | **11.1** |
| | on ticks | 56 | 2.8 | 6.5 | 12.3 | 13.0 |
| `keyed` | no | 153 | 4.6 | 7.6 | 16.0 | 27.0 |
| | on ticks | 55 | 3.0 | 8.7 | 15.6 | 25.1 |
| a twentieth of `peak` | no | 63 | 1.4 | 2.8 | 5.2 | 8.1 |
| | on ticks, by two threads | 37 | 1.0 | 3.3 | 5.2 | 9.0 |
| half of `peak`, on 27 brokers | no | 316 | 8.3 | 8.1 | 20.4 | 18.4 |
| | on ticks, with three shard threads | 54 | 2.6 | 11.5 | 18.3 | 14.2 |

So a request costs 18 µs by itself, and 1.8 cores are for batches, bytes and wake-ups however few the requests are. **A hop that cost nothing would save 1.8 cores at `peak`, which is an eighth.**
We had guessed that the hop would cost half a core. It cost about one, since each block is a turn of a machine at both ends, and two thirds of the bytes cross one more socket.

The generator's producers share one table of leaders, so they all went to one broker. Real clients would be dealt to many, which makes more and smaller blocks.

## Why it was not kept

- On nine brokers it gained 7%, which is within the spread of its runs. With the slower pace, which gains more by itself, it lost in both cores and p99.
- It cannot be the default. Metadata does not say whether a client will consume, and a consumer without KIP-392 would need every fetch to be forwarded too.
- It adds a third to the bytes between brokers, and a leader's link is what fills first on a thin network.

It gained 10% on 27 brokers, where the ratio to three brokers would still be over 2. A listener for producers may be worth having on larger clusters.
There the client's thread should write one block for each peer, and leave out the machines of shards that its broker does not lead. That was not built. By our estimate it would save a further core or two of the 18.3.

## One leader

The same load on one shard, and so on one leader, took **6.3 cores**: 2.2 for producers, 2.6 for shards and 0.5 for consumers. Its p99 was 27 ms, probably because one shard has one thread.
That has forwarding's few requests with no hop, and a third of the fetches too. So concentration gains far more than forwarding does.

One broker could lead nine shards as a fourth voter of six of them, and give them up without a copy. That was not built. Its disk and link would carry the whole load, its loss would pause every partition, and other zones would have no leader.

# Bounding the CPU and memory that one client can take

A user with Write on one topic could depose leaders. Six kilobytes of zstd inflate to 64 MiB, and a search by time inflated them on the
node's thread. We had [known that](unauthenticated-clients-and-abandoned-fetches.md#searches-by-time), allowed four such batches in a turn, and not timed one. With
33 million empty headers in its one record, a batch takes hundreds of milliseconds to walk.

The rule since: what a client sends costs in proportion to what was sent, and holds no thread that acknowledges for more than a few
milliseconds. [The bounds](../docs/security.md#what-a-client-can-cost) are in the guide. Alternatives were reasoned about, and not measured, unless a
number is given.

## How we knew

Reading each request's path with that rule in mind found far more than the batch. A test cannot assert on time, so it asks which of
the broker's threads used the processor during an attack. This is the share of the node's and the producers' threads:

| the attack | before | now |
|---|---|---|
| produces batches that inflate to 63 MiB | over 90% | 3% |
| produces gzip that is a megabyte of empty blocks | over 90% | 10% |
| searches those batches by time | over 90% | 1% |
| ListOffsets that names a partition 65,000 times | over 90% | 6% |
| Metadata for 65,000 names, on a producer's connection | over 90% | 1% |
| DescribeConfigs, likewise | over 90% | 5% |
| AlterConfigs with one setting 50,000 times | over 90% | 8% |
| pipelines ApiVersions, with no login | over 90% | 6% |

## Batches

| option | |
|---|---|
| refuse a batch that shrinks too well | Kafka takes them, and load generators send them. |
| send every compressed batch to a pool | Two wake-ups for a batch that inflates in microseconds. |
| go by the size that a frame declares | Gzip, LZ4 and streamed zstd declare none. |
| inflate a slice in each turn | The thread still does all the work, and holds a decoder for each connection. |
| **try with a small effort, and start again on a pool** | An ordinary batch pays a comparison. A large one wastes an effort in proportion to its size. |

We first meant to bound only the inflated size. But gzip's empty blocks produce nothing, and a megabyte of them takes 50 ms. So the
decoder's input also looks at the clock, every 8 KiB, and a small batch never does.

A connection already waited while one of its produces was being checked, so its order needed nothing new.

Ordinary batches did not go to the pool, which used no processor in any run: `peak` plain and with zstd, and `bulk` with gzip and with zstd in batches of
hundreds of kilobytes. The producers' threads took as long as before, within the noise. For `peak` that was 4.1 to 6.4 s before and 4.0 to 4.8 s after,
and with zstd 3.6 to 4.5 s and 3.3 to 4.9 s, in three runs each on a machine with no core to spare.

**LZ4.** The effort counted what a batch inflates to, and missed what the decoder does before that. The library clears a buffer as large as the frame's header
allows a block to be, and that can be 4 MiB for a batch of a hundred bytes. 10,000 such batches took the threads that acknowledge 0.58 s, against 0.02 s with a
header of 64 KiB. A decoder that is kept clears its buffer again for each frame, and refusing the header would refuse valid batches. So we walk the frame ourselves
(`types/src/lz4.rs`), and give the library's block decoder only as much room as a block of that length can fill.

**Searches.** A job of the node's would have kept its interface. But the node does not know users, so one user's searches would have filled the queue of all. It now
finds the batch by the headers, whose highest timestamp validation has made true, and hands it out unopened. A second batch comes with it only if the
partition's start cuts one in two. The search for the newest record in the bucket had a worse case: it bisected on time, inflating the batch up to 64
times. It now walks it once. Retention opens batches too, on the task that also archives, so it now does that on the pool.

## Every other request

A connection that had once produced stayed on a producers' thread, and so did whatever it asked next.

| option | |
|---|---|
| yield inside each handler | Decoding and encoding are a library's, and one step each. Every new handler would have to remember. |
| lower the limits until all is fast | A real cluster's Metadata is megabytes. |
| move the connection to the consumers' thread for good | Java asks for Metadata on the connection on which it produces. |
| **forward the request, and leave the connection** | Two wake-ups for a request that is rare. A new kind of request is forwarded by default. |

Admin requests got a thread of their own, since on a consumers' thread they would delay fetches. A login is over before its connection reaches any of
these threads, which took a socket that can change threads under TLS.

A pool alone only moves the queue: an honest large batch would wait behind a hundred bombs. So each kind of slow work has a semaphore for each user in
front of it (`kafka/fairness.rs`), and an honest request waits for one of each attacker's at most.

Smaller things that the reading found:

- A header could have 50 million tagged fields, which no limit counted.
- A check of one topic read all of a user's 4,096 ACLs, and a request may name 65,536. They are now searched.
- A command of 1 MB went into the catalog's log, and so to every broker's node, even to be rejected.
- The node gave 64 fetches a turn, however many thousand partitions each had.
- A frame of 100 MiB was copied whole as its buffer grew.

## What is left

We timed the node's turns and the producers' polls in processor time, under each attack, in a build with little optimisation. Most never took 2 ms. These did:

| the attack | thread | the median of the steps over 2 ms | the longest |
|---|---|---|---|
| 16,000 batches in a produce | node | 4.6 ms | 11 ms |
| 16,000 batches that are all refused | producers' | 3.5 ms | 21 ms |
| frames of 99 MiB | producers' | 4.8 ms | 13 ms |
| 90,000 records in a batch | producers' | 2.9 ms | 5 ms |
| gzip's empty blocks | producers' | 2.7 ms | 7 ms |

Nothing limits a user's rate, so whoever floods with ordinary requests on many
connections gets a turn for each. Quotas would be the cure.

We timed them again in a release build, with the worst layout that the limits allow: 62,000 partitions on one shard. The machine was loaded, so these are
the threads' own processor time.

| the step | before | now |
|---|---|---|
| the widest fetch, of 60,000 partitions | one step | split; at most 2.9 ms |
| a new topic, which gives the shard a new assignment | 29 ms | about 10 ms |
| 16,000 batches in a produce | | median 7 ms; up to 149 ms when each partition is touched for the first time |
| frames of 99 MiB | | about 5 ms |
| 90,000 records in a batch | | about 3.5 ms |
| cutting a range to seal it | | 27 to 67 ms |
| summing the partitions' traffic, every 2 s | | 4 ms |

The assignment, the cut and the sum walk the shard's partitions. We left them, since a cut must see one instant, and since at 450 partitions a shard the
same walks come to a fraction of a millisecond, by arithmetic. The remedy for a shard that wide is more shards.

`tests/security/bench_attacks.py` compares the others' ack p99 with and without every attack. On that same machine the noise was the larger: 103 and 193 ms
alone, and 86 and 105 ms attacked. On a quiet EPYC, at 0af9946, three rounds gave the figures below, with no election.

| | alone | attacked |
|---|---|---|
| ack p99, ms | 8.8, 8.9, 8.9 | 14.0, 14.6, 15.0 |
| end-to-end p99, ms | 15.7, 16.0, 16.0 | 43, 119, 46 |
| a broker's peak memory, MB | 299, 296, 296 | 692, 715, 697 |

So acknowledgements are 1.6 times as slow. Consumers suffer more, since the attacker's fetches share their threads.

# A produce that stays in the processor's cache

**Problem.** At `peak` the producers' threads took 40% of the brokers' CPU, at 32 to 41 µs a request. A server that does nothing needs 9 to 15.
[Earlier work](where-an-acknowledgement-waits.md) had found their profile flat.

**How we knew what to do.** Half of their time was outside the kernel, and the functions at the top of that half did almost nothing. One that tests an `Option` took 1%, and so did one that asks for a table's size.
That is 240 ns, the price of one miss of the cache on these virtual machines. A connection has two turns for each request, milliseconds apart, and each found some twenty separate allocations cold.
So the aim was to touch fewer places, and not to run fewer instructions.

**How we measured.** Two or three single brokers ran side by side on a crowded EPYC, under 0.15 of `peak`, and `perf` counted their producers' threads. Those builds had no link-time optimisation.
One binary differed by up to 10% from run to run. The kernel's part was 12 to 15 µs a request in all of them.

## What was kept

| step | µs a request outside the kernel |
|---|---|
| before | 17.8 |
| The request is validated in the thread's read buffer, and its batches are copied into a block for their shard. Its lists are reused, and a slab replaces its channel. A turn no longer looks at the budget, the connection's tables, its eviction or its date. | 14.5 |
| A turn begins by prefetching the connection and its oldest request. The codec is inlined. | 11.9 |
| A topic is found through a guess at its id, and not by the slow hash of its name. This is from a separate run, and the row above gave 10.7 to 11.9. | 9.2 |

The parts of the second row were not timed apart. With 58 batches in a request, the first two steps took 51 µs to 38. With 10,000 connections of single records, they took 16.6 to 11.3.

On a quiet machine of 32 cores, with nine brokers, three shards and release builds, the producers' threads took these cores. The later build also had other work on shards and fetches.

| | runs | outside the kernel, before | after | in the kernel, before | after |
|---|---|---|---|---|---|
| `peak` | 3 | 2.7 to 2.9 | 1.9 to 2.1 | 2.5 to 2.7 | 2.7 |
| `peak` with TLS | 1 | 3.5 | 2.9 | 2.5 | 2.7 |

So a request went from 34 µs to 29.5, of which 17 are the kernel's. **The floor was missed.**

**Large batches** take one more copy than before, and still 65 µs against 75 for a request of 80 KB. With an allocation for each batch, and not for each request, they took 69.

**TLS** asks its socket for 4 KiB at a time. Reading ahead for it took the kernel's part of a `bulk` request from 34 µs to 31, out of 94.

## What lost

| change | result |
|---|---|
| Phases: all of a turn's reads, then all its checks, and likewise answers and writes. We guessed that the kernel's code and ours drive each other out of the cache. | 13.7 µs against 10.7, and the kernel's part rose too. In this rough trial each phase visited the connection again, and each request had to leave the read buffer. [The patch](patches/produce-in-phases.patch) is against 6ff76856. |
| A thread that wakes sends its answers before it reads. | Ack p50 was 7.27 ms against 7.31, and p99 13.5 against 13.4, in the one calm round. [The patch](patches/answers-before-reads.patch). |
| One producers' thread for 53,000 requests a second, not two. | The brokers took 9.7 cores against 13.3, but p99 was 27.5 ms against 13.4. A thread that never sleeps often reads and answers a connection in one visit, and the shards make fewer entries. |
| Four threads, not two. | The producers' threads took 5.6 cores against 4.7. |
| A nap of 1 ms, or of 250 µs. | Between 4.3 and 4.8 cores, against 4.6 to 4.7. The rounds differed more than the naps did, since those threads are 78% busy and seldom nap. |
| Fat link-time optimisation, in one unit. | A whole broker took 2.41 cores against 2.48, in one pair. The build took 8.5 minutes against 3. |

**Rows that are packed on the client's thread** were not built. A shard's thread spends about 3% of its time on queueing and packing batches one by one, and fair order and held batches need them one by one.
The fingerprint stays a second pass over the records. It is an eighth of a producers' thread with batches of 10 KB, and its bytes are in the cache by then.

## What is left

Outside the kernel, no function takes more than 2.7% of these threads. A second, dense path for plain producers, with no task for each connection, might save 2.5 µs of the 29.5. That is reasoned only, and it would say everything twice.
In the kernel, most of the time is one `send`, which on loopback includes the client's receiving half.

The lever that remains is the number of requests, which is producers times leaders over linger. And a wake-up costs a thread about 90 µs with its cold caches, judging by one thread against two.
The threads' naps could end just before a shard's tick, if that tick had an exact timer. By our estimate that would take 0.4 ms off the p99.

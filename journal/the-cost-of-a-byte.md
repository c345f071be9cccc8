# What a byte costs, with leads gathered

**Problem.** Halfway to twice the speed, `peak` took 13.9 cores where 9.6 were wanted. Events took 15.9 for 11.7, and keyed producers 15.5 for 11.2.
The p99 at high loads was twice its target, and the ceiling on `bulk` had never been timed.

Unless a line says otherwise, figures are from a quiet machine of 32 EPYC cores, with the files in memory. Each is **one run of 5 or 6 s**, given as cores and ack p99 in ms.
Runs that should be alike differ by about 4% of the cores.

## Where the time went

At 3e6cb107, on `peak`:

| | cores, p99 | shard threads | consumers' threads | producers' threads |
|---|---|---|---|---|
| as it was | 15.1, 11.6 | 7.4 | 1.8 | 4.9 |
| one shard thread | 12.9, 10.8 | 5.5 | 1.7 | 4.7 |
| `entry_pace` of 2 ms | 12.9, 11.5 | 5.4 | 1.8 | 4.8 |
| `fetch_pace` of 16 ms, which adds 7 ms end to end | 13.5, 10.2 | 6.5 | 1.0 | 4.9 |
| three shards | 12.2, 9.7 | 5.3 | 1.4 | 4.7 |
| no readers | 9.7, 8.6 | 4.6 | 0 | 4.2 |
| events | 16.3, 13.4 | 7.7 | 1.8 | 4.7 |
| events, with `log.compress=false` | 15.7, 11.3 | 7.1 | 1.8 | 4.7 |
| keyed producers | 16.1, 21.5 | 7.8 | 1.8 | 5.0 |

So there is a cliff. A leader whose tasks have spread over several threads costs two cores more in the cluster, and is no quicker. Whatever keeps it on one thread gains far more than its own share of a profile.

The profiles, from a crowded machine, are flat apart from zstd. That took a core on the shard threads, and 0.85 in sealing. The ledger took 0.7 cores, allocation 1.0, and copies 0.5.
We had thought that followers keep a tail that nobody reads. They keep one only for partitions that are read there.

## What was kept

These runs also have [one beat](one-beat-for-requests-and-entries.md) and a spare follower, which are most of the step from the table above.
*Later spreading* means that a task leaves its thread at 92% and with rounds of 1.5 ms, and returns below 92%.

| | plain | later spreading | guided | both | target |
|---|---|---|---|---|---|
| `peak` | 10.1, 11.0 | 10.5, 11.3 | 9.1, 10.8 | 8.9, 10.4 | 9.6, 10.6 |
| events | 13.1, 12.0 | | | 10.1, 10.9 | 11.7 cores |
| events, with `log.compress=true` | 14.1, 14.3 | | | | |
| keyed producers | 14.5, 16.9 | 14.3, 17.1 | | 12.4, 13.1 | 11.2, 18 |
| three times `peak` | 16.8, 49 | | | 16.2, 34 | 24 ms |
| twice `peak` on three brokers | 13.2, 17.7 | | 12.4, 15.8 | | 11.4 ms |

**A guided build** takes 6 to 13% fewer cores, by itself. A flat profile of cold code is what it cures. `scripts/guided-build` trains on smaller loads of `peak`'s shape, so other traffic may gain less.
It is not the plain build, because it takes three builds, a local cluster and LLVM's tools. A profile that was checked in would go stale with every change.

**The log is compressed only where that pays.** By itself that is a core and 2.3 ms with events, though the host was a little busy in the slower run.
The bucket cannot reuse the log's compression, since an entry mixes hundreds of partitions. So to compress once is to leave the log plain.
That triples what the disks and links carry, and between zones it would cost hundreds of times what the core does. A shard therefore still compresses if it spans racks, is quiet, has a backlog, or commits slowly.
So **a cluster in three zones gains nothing from this.**
Its tries without compression cost something on a thin disk. In one crowded pair at 60 MB/s, the p99 over seconds 6 to 11 was 12.1 ms against 10.9, and 19.5 in one second.

**Tasks return to one thread sooner.** The plain run with events had spread, with no thread over 66% busy. The rounds and the return of *later spreading* were kept, and the 85% for leaving stayed.
Its own gain is within the scatter in the three pairs above, none of which lay at the cliff, and that very combination was not timed.

**A fetch looks at 32 partitions together,** with prefetching, and no longer reads a run's list of chunks. **Sealing** sizes its columns at once, and touches the allocator's spare memory a quarter as often.
In one crowded pair at a third of `peak`, the lookups left the top of the profile, and the background threads took 6% less. The shard and consumers' threads showed no gain beyond the noise of 3%.

**A row has room for five batches from its second on,** so it grows twice and not five times. In one crowded pair of `examples/apply.rs` with 133,200 rows, each of the first five took 649 ns against 938.
Later batches scattered both ways. It was adopted later.

## What failed

| option | by itself |
|---|---|
| jemalloc with huge pages, and tcmalloc | 3.6 and 3.1 cores against mimalloc's 2.9, side by side on a crowded machine. jemalloc's run was still catching up. We had expected their warm free lists to win. |
| Varints a word at a time | 112 ns to apply a batch against 81 with warm caches, and 135 for both with cold ones, on a crowded machine. The processor predicts the lengths well, and must wait for one that is computed. |
| Up to 12 MiB in flight where a shard commits that in 30 ms | `bulk` took 1,247 of 1,400 MB/s, against 1,311. It paid later. |
| A large write shared among four threads | A log alone wrote 1.8 to 2.4 GB/s to memory against 3.4 to 4.6, on a crowded machine. Writes to one file take turns there. On a virtual disk both scattered from 0.9 to about 2. |
| Spreading from 65% | Twice `peak` on three brokers gave 13.8, 16.8 against 13.2, 17.7. |
| No copy into aligned memory | Reasoned only. It would spare a fifth of the log's thread, but only for a log in memory, which nobody runs. That was wrong. |

## The roofline, and what is left

**`bulk`.** b988c235 carries 1,000 MB/s at a p99 of 13 ms, and takes 1,137 of 1,200. This build takes about 1,310 of 1,400. So it is about 1.15 times as much where 1.5 was wanted, and no search for the ceiling was run.
In both the log's thread is full, at 0.7 ns a byte, of which 70% is the kernel's copy into the file. A log alone takes 0.3 ns.
Each byte is written to cold memory about sixteen times on this one machine, with the generator and the bucket. So we suspect the memory's bandwidth, but did not measure that.

**`peak`** takes 4.4 to 5 µs a record. Its floor is estimated at 2.8: 1.3 for TCP with 158,000 requests a second, and 1.5 for the bytes, batches and replication.

**At three times `peak`** 27 of the 32 cores are busy, and the shard threads wait for a processor for over half as long as they run. The producers' threads are 86 to 90% busy, as they nearly are at twice `peak` on three brokers.

**Keyed producers** still spread their leaders' tasks, and every replica encodes 133,000 rows at each cut, which is about 0.3 cores.

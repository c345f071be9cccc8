# What small loads and quiet topics still cost

Three targets for processor time are missed. This entry has the profiles, the floors and what was tried. Every figure is of a single run on 32 virtual processors, with files in memory.
The profiles are of a build with LTO, from before [the guided build](a-guided-build-by-default.md) became the default.

## A twentieth of peak

The target is 3.4 cores, a third of b988c235's. A quiet machine gave 4.9, at an ack p99 of 8.0 ms. The profiled run took 6.6, because its host was busy, so read the shares.

| threads | share |
|---|---|
| producers, on three hosts | 27% |
| shards, on three hosts | 29% |
| shards, on six followers | 25% |
| consumers | 16% |

[The floor of this design](one-beat-for-requests-and-entries.md#where-the-time-went) is about 2 cores. Outside the kernel's scheduler no function has a twentieth of the samples, so only fewer requests or entries can close the gap.

| option | why it lost |
|---|---|
| A pace that follows the cluster's entries | At this load that is a slower pace. At 1.5 ms it [took 3.8 cores](a-spare-follower.md), but the p99 was 8.5 ms, and b988c235's is 8.1. |
| One leader, or fewer shards in use | Both need replicas or partitions to move as the load rises, which [collapsed on thin links](gathering-leads.md#three-designs). |
| A host's shards on one thread | They already are. |

Now that [a host knows whether its link is thin](thin-links.md), the second could be tried again on wide links alone. It was not.

## Half of peak on 27 brokers

The target is 1.5 times three brokers' cores, or about 11. It took 19.4, of which the producers' threads had 8.2 and the consumers' 3.1. So the clients' requests to nine leaders exceed the target by themselves.
Only fewer leaders can cut those, and a broker can lead only the shards that it has replicas of.

## Quiet topics beside peak

The target is 10% more than `peak`. We had blamed [leads that spread](subscriptions-for-quiet-partitions.md#why-the-leads-spread). That was wrong: they spread only on a crowded machine, and on a quiet one the cost is there without it.

| beside `peak` | cores | ack p99, ms |
|---|---|---|
| nothing | 10.7 | 11.4 |
| the topics, unread | 13.1 | 14.0 |
| the topics, read | 14.8 | 17.2 |
| the same, under `peak`'s client id, so that no user is light | 14.0 | 13.9 |
| the same as the third, with one shard thread | 13.4 | 17.2 |

Of the 4.2 cores, the shard threads took 2.0, the producers' 1.1, the consumers' 0.6 and the background 0.4. The quiet clients make 7,800 requests a second, which at `peak`'s 70 µs each would be 0.55 cores, or 5%.

- **A host's shard thread is three quarters full at `peak`,** and the quiet topics tip it onto three threads. Keeping to one saves 1.4 cores. But one second then had a p99 of 74 ms, and no slack is left for a burst, so the rule stays.
- **[Fair shares](a-busy-load-is-no-flood.md) cost about 0.8 cores and 3 ms** as soon as there is a light user. Nothing was tried for that.
- **Larger tables miss the cache more.** The ledger's prefetching rose from 0.31 cores to 0.53.
- **Every status searched the history once for each partition,** to say how much room the era has left. That took 0.18 cores, and is now one pass.

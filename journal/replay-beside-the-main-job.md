# Replay beside the main job: the cost was in spreading the leads

**Problem.** Beside `half-replay` the ack p99 was 44 ms, and the slowest group kept 0.49 of its pace. The targets are 1.25 times the calm p99, a pace of 0.95, and 1.7 broker cores for each GB/s.

## Where the time went

We expected the cost of a replayed byte. A profile of the whole machine, of 32 virtual cores, showed two other things.

- **A download of 35 MB/s counted as a full broker, so the leads spread over all nine.** Producers then sent 230,000 requests a second where they had sent 145,000. Six new leaders filled tails and caches, and uploaded their ranges again.
  Clearing fresh pages was 47% of the downloads' time, and 23% of the shard threads'.
- **The generator checked replays on three threads,** at about 2 cores for each GB/s, so no group could catch up.

Leads now stay gathered until a broker downloads its whole cache in a second. The generator has seven threads there, which preempt nobody, and its parser is inlined. An extent is unpacked without being cleared and moved.
These were not timed apart. Each row is one run of 12 s.

| `half-replay` | ack p99, ms | the median second's p99, calm and beside the replay | pace |
|---|---|---|---|
| before, on a busy host | 248 | 15.3, 230 | 0.00 |
| before, with `cold.memory` of 4 GB | | 11, about 53 | 0.28 |
| **after** | 15.9 | 9.7, 14.2 | 0.62 |
| and no replay ever spreads the leads | 16.1 | 9.4, 16.1 | 0.58 |
| that, with the replay's threads at the usual priority | 19.0 | 9.5, 15.6 | 0.69 |

The threads at nice 10 stay. They took 3 ms off the whole run's p99 for 0.1 of the pace, in one pair, which is weak evidence.

## What stands in the way

All three targets are still missed. These are cores that ran, and that waited for a processor, in the row "after".

| threads | calm | beside 1.5 GB/s | waiting then |
|---|---|---|---|
| the brokers' producers and shards | 7.5 | 9.6 | 5.8 |
| their consumers | 1.5 | 2.0 | 3.3 |
| downloads | 0 | 2.4 | 10.2 |
| replayers | 0 | 2.0 | 7.4 |
| the generator | 5.0 | 7.9 | 4.8 |
| the local bucket | 0.3 | 2.3 | 4.3 |
| all | 15.0 | 27.2 | |

The machine is nearly full, and the replay's threads wait four times as long as they run. They take 2.9 cores for each GB/s. The floor is three copies, a checksum and the kernel's clearing of the socket's pages, which we estimate at 0.6.
A replayers' thread already spends half of its time in the kernel's copy and clearing. The downloads do too much: three caches fetched 13.8 GB in 49,000 GETs, where groups that shared every download would need a fraction of that.
Spread over nine caches they had fetched 6.2 GB for half as much replay.

**Not built:** sending a replay to an idle follower as its preferred read replica. It would give the replay nine caches and links while the leads stay gathered.
Nor do cold responses give way for the link. A replay that fills it is left to the spread that a full link causes, and to `cold.bandwidth`.

## A minute of `peak` over a slow bucket

With logs of 4 GB and a bucket's p99 of 2 s, the ack p99 was 12.4 ms, against 11.7 over a healthy bucket. That is 1.06 times, in one pair. One of its seconds had a p99 of 46 ms.

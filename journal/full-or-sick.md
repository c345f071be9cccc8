# Telling a full broker from a sick one

## The problem

One partition that filled 70% of a link got its leader called a limper. Its shard went to a neighbour, which then limped too, and no partition moved for half a minute.
A leader that stood still for 20 to 50 ms twice a second was never named, though it doubled the p99. So the detector blamed load, and missed a fault.

Both have one cause. A peer's probe sees only that a broker is late. Why it is late is known to that broker's kernel, so the broker now says so, and its peers still judge.

| the broker says | from | so it is |
|---|---|---|
| Its link is full, and carries about as much as it did. | the queues of its sockets to two peers, and its own count of what it sends | full, unless it leads clearly less than the mean |
| Its link is full at under 60% of that. | the same | judged by probes, as before |
| It has stood still, and neither ran nor queued for a processor meanwhile. | two threads' clocks, and the scheduler's times | sick, if that is 2% of the time beyond three times what the others have |

*Full* is one predicate with three uses: no verdict for the link, fetches give way to replication, and the planner takes the broker to be behind.
It replaced a guess from the rates alone, which excused a broker only above 1.5 times the mean, and never for one hot partition.

## Options

| option | verdict |
|---|---|
| Mark replication's packets with a priority | Reasoned only. A token bucket or a cloud's allowance ignores it. |
| Hold fetches back on any full link | Reasoned only. A link that has shrunk to a third would still acknowledge, so nobody would replace its broker, and its consumers would starve. |
| Let fetches fall as far as uploads do | Reasoned only. Producers that send all they can would starve every consumer. So fetches keep as much as replication takes. |
| Uploads give way, then fetches | Built first. See the second row below. |
| **The same, but while partitions are leaving, uploads go first and fetches keep half** | Kept. |
| Take a longer round trip as the sign | Not built. It would see the queue sooner. But delayed acknowledgements and noisy networks lengthen it too, and a false sign holds back consumers. |
| Judge by the leader's own slow acknowledgements | Reasoned only. Followers have none to compare, and a broker that has lost its leads looks well and gets them back. |
| Count the stalls that probes meet | Reasoned only. One probe in 50 ms meets under half of them, and cannot tell a stall from a busy thread. |

**The wrong guess** was that uploads can always wait. A move pauses its partitions until all that their shard has is sealed. With uploads at their floor, three freezes in a row ran into their limit of 2 s.
The uploads that a move waits for were also not counted as sent, which is the likely cause of the one verdict in that run.

## What was measured

Nine brokers on links of 60 MB/s with 20 ms of queue carried 35 MB/s, which three groups read. One partition then added 7 MB/s for a minute. These are single runs on a machine with a load average of 260 to 430, whose calm p99 was 11 to 14 ms.

| build | the others' ack p99, ms | seconds over 100 ms | the hot partition's p99, ms | leads moved for slowness |
|---|---|---|---|---|
| before | 4,164 | 32 | 21,529 | several |
| uploads give way, then fetches | 558 | 16 | 3,582 | 1 |
| **uploads go first during a move** | 50 | 2 | 385 | 0 |

In the last run both rounds of moves were over after 14 s, and the next 25 seconds had a p99 of 10 to 16 ms. It then rose to 20 to 90 ms as the machine's load did.

On a quiet machine, with 5 ms of queue, each build ran `scripts/full-links hot --lasts 40` three times in turn. The calm p99 was 8 to 10 ms. The host took processors from the last run.

| build | the others' ack p99, ms | the hot partition's, ms | elections |
|---|---|---|---|
| before | 347; 2,886; 739 | 4,182; 9,847; 6,857 | 4; 8; 4 |
| after | 23; 23; 38 | 49; 50; 65 | 0; 0; 0 |

So the target of twice the calm figure is **missed** over those 40 s, at 2.6 to 3.8 times. The p99 is back at the calm figure after 12 to 14 s. Until then it is 20 to 50 ms, and about 350 in the second of the first freeze.

These are single runs, on a machine whose calm p99 was about 100 ms.

| run | result |
|---|---|
| `scripts/limp stalls` | The broker was named after 3.9 s, and lost its lead once in 14 s. |
| `scripts/limp link mtu` | The broker was still named after 0.5 and 0.4 s. |
| `scripts/full-links thrice`, before | There was no election, and the cluster took 93 to 115 MB/s. |
| the same, after | There was no election, and it took 98 to 137 MB/s. |

## What it meets

- **An upgrade.** The three new fields are sent only at cluster version 7. Until then no broker counts as full, so the old excuse is gone and the new one is not yet there.
- **A move, and a slow bucket.** Fetches stay at their floor only while the link has been full in the last 4 s, so a move that waits for the bucket does not hold them.
- **A replay.** Cold reads give way like any fetch, but are not counted as load, since they do not follow a shard's partitions for long.

## What is left

- A link's own queue fills before any socket's does. So the hot partition's neighbours wait for that queue, which was 20 ms here, until they have left.
- A round moves 23 partitions of a shard. A shard with thousands is protected by fetches giving way, and not by moves.
- A link that has lost a fifth of its speed or less passes for full. Its consumers then lag, and no broker is named.
- A stall that is spent in the queue for a processor, as under a container's limit, is still found only by probes.
- The simulator has no model of a link's queues or of the scheduler, so it runs neither signal.

# A move must pay for its pause

## The problem

On nine noisy machines at `peak`, over a bucket with a p99 of 2 s, the cluster's own moves made its worst seconds. Gaps of 1.9, 2.1 and 2.4 s each followed a round of partition moves, and a power cut cost only 1.9.
One partition moved three times in 90 s. Leads left a "limping" broker eight times, and five went back within 14 s. In another run a broker whose commits took 110 to 140 ms kept its lead for over a minute.

The causes below were found by reading, and then shown in the planner's and the detector's models. The logs of a later run, on worse machines, then changed the rules for limping.
There hosts took 3.2 of eight cores from two of one shard's three voters. Those two passed its lead between them six times in five minutes, while the third, whose writes took 7 ms at p99 against their 80, seldom had it. Each was named under a lead, and looked well without one.

## Where a move's 2 s go

A frozen partition waits for its last range to be sealed, and so for the slowest of that range's PUTs. The freeze ends after 2 s whether or not that is done, and the three gaps lie at that limit.
We moved one partition to and fro on a crowded machine, in a debug build. A probe tried every broker every 10 ms, so these pauses have no client's back-off in them.

| bucket | the shard's other load | moves | median pause, ms | longest |
|---|---|---|---|---|
| local | none | 20 | 30 | 43 |
| p50 50 ms, p99 2 s | none | 20 | 92 | 607 |
| the same | 36 MB/s, as at `peak` | 16 | 393 | 1,375 |

So the bucket sets the pause, and the more the shard takes, the more PUTs there are to be unlucky with. No pause of 2 s was reproduced here.

| option | verdict |
|---|---|
| End the balancer's freezes after 0.4 s | Reasoned only. Over that bucket half would fail, and each try pauses the partitions again. |
| Open the target before the source is sealed | Not built. [It needs reads that span two leaders](moving-partitions.md#seal-first-or-open-first), and a new cluster version. |
| **Move only when producers already wait for longer than that** | Chosen. |

## The balancer

Four things moved partitions on evidence that a noisy cluster gives all the time.

| it took for a reason | now |
|---|---|
| The sign of a full link, at 1.12 times the mean load. Skew alone makes 1.35, and [the sign is often false there](full-or-sick.md#a-hot-partition-gains-or-loses-by-what-is-the-limit). | The broker's own shards must carry 1.5 times the mean. |
| A stand-in's double load, and 2 s of backlog. Its shard went home seconds later. | Shards that it only stands in for do not count as far more, so it must be behind for 8 s. |
| One window in which a shard carried 1.75 times the mean. A hiccup's backlog does that. | Only one partition that alone carries the mean is acted on at once. |
| 20 s of standing in for a lost broker, though every producer was served in time. | Any broker that carries too much must be strained for 20 s, or else wait for `balance.after`. |

Only transfers used to back off. Now leads, partitions and the evening of counts share one budget (`planner/load/budget.rs`), and a partition that has moved stays for five minutes, and twice as long each time.

A bucket of tokens was the first idea. But a round moves only 24 partitions of a shard, so any rate that stops a chase also keeps a hot partition's neighbours beside it. The budget therefore lengthens the evidence that a *new* cause needs, and lets a remedy run to its end.
What counts as one remedy took three tries, on `leads_do_not_chase_every_burst_while_a_broker_stays_down`, which allows moves in 5 bursts of 27.

| one remedy is | bursts that were chased |
|---|---|
| rounds in a row for one broker | 7 |
| rounds whose cause was there at the last one, with the evening of counts | 12 |
| the same, without that | 6 |
| **the same, but only rounds of partitions** | 5 or fewer |

## Limping

- **A busy stand-in no longer ends a quarantine.** A stand-in begins with a backlog, so that rule undid the only damping that there was.
- **While one broker's verdict is on record, another's takes six times the harm.** A stall then takes 1.5 s in place of 0.25. [An earlier version](limping-brokers.md#the-first-version-made-a-healthy-cluster-worse) made a verdict *stand* for up to 30 s instead, however bad the fault.
  A broker's own record does not count, or a machine that is too weak to lead would be found later at each try. So one machine that keeps hiccuping still loses its lead, ever more rarely.
- **A leader limps if for 6 s its producers wait over 50 ms, and three times as long as those of others with a like load.** A full link does not excuse it.
  Slow followers or a full log make the same waits under any leader, so its *machine* must be slow too: its mean round trip, write and pause must come to twice a quicker broker's, and 25 ms more.
  The first version compared it only with the juror's other peers, by which two weak machines hide each other. A juror now also compares it with itself.
- **No suspect is cleared while its machine is slow.** That is the new evidence that a lead needs to go back. A timer alone gave a weak machine its lead again after 16 to 20 s.
  Two voters of three can so limp for long, and they give up the lead only while the third can take it.

## Gathering stays as it was

"Its link is full" spread the gathered leads within 3 s of the load's start. That may well have been true: a host had 109 MB/s to send to two followers, its consumers and the bucket, on links that carried 400 to 500 MB/s.
Asking for a queue of commits as well was considered and dropped. Consumers give way on a full link, so producers would not wait, the host would stay, and its consumers would fall behind for good. A needless spread costs six transfers, and doubles the wait before the next gathering.

## The election timeout stays too

A follower was made to wait 850 to 1,000 ms for a leader that it had heard, in place of 300 to 450, and [the patience of a starved replica](bugs/overload-and-elections.md) was deleted. That is in the history, with its revert.

- **It did not end the false elections.** `test_a_neighbour_who_saturates_the_leaders_processors_deposes_nobody` failed in three runs of three with either timeout. A leader that alone gets no processor also limps, and is meant to lose its lead.
- **The noisy machines had none to end.** In the later run's logs, every change of leader was a transfer, a verdict or a fault that we caused.
- It would add half a second to the failover from a cut link or a lost machine. And where all brokers are starved, it would wait 1 s where they now wait up to 2.5.

## On nine machines again

This is one run of the same load, with a power cut and a cut link, and with the new send window too. Hosts took 0.66 of a broker's cores, against 1.2 in the first run, so some of the gain is theirs.

| | before | after | target |
|---|---|---|---|
| the longest gap that no fault caused | 2.4 s | 0.74 s, the only one over 0.4 | 0.5 s |
| ack p99, against the least | 4.6 times | 3.3 times | 2 times |
| rounds of partition moves | at least 3 | 0 | |
| verdicts | 8 | 2 | |
| transfers of a shard's lead after the warm-up | 16 | 13 | 5 |

**All three targets are missed.** The gap was one hiccup of a host, which spread its leads and was named at once. That and its aftermath made five of the transfers.
Two more came when another host spread, two from the other verdict, two from the brokers' returns, and two from the planner while a broker was cut off and just after.
All three hosts spread for a queue, two of them only after the warm-up. So five transfers cannot be reached while one hiccup spreads a host. A host that rode hiccups out was not built.

## What it costs

- A shard that surges evenly over its partitions is relieved 2 s later.
- A stand-in that copes carries twice its share until `balance.after`, or until the repair.
- For ten minutes after one broker has limped, another's fault is found later: 1.5 s for a stall, and 6 s at twice the limit.
- A weak machine that was named once stays named until it is quicker, and loses its replicas after `repair.after`.
- A stand-in that struggles is relieved by the balancer, after 8 s, and not by the end of a quarantine.
- A partition with over 64 producers is never moved by the balancer, since [an outage could catch that move](bugs/a-move-caught-by-an-outage.md). Nor is any while its leader or the target's lacks the bucket or the catalog.

# Spreading a lost broker's load, and relieving one that is behind

## The problem

Nine brokers had nine shards, on three closed triples. Whoever took over from a lost broker led two, and carried 1.6 to 2.2 times the survivors' mean.
More shards did not help: 27 sat on the same triples, and the lowest id won every election. The balancer waited five minutes, and did nothing at all
while a broker was down. After all nine had lost power, one shard stayed 30 s behind for two minutes, beside others with room.

There are two ways to divide a broker's load. Give it several shards, whose leads can go to different survivors. Or keep one, and move partitions. Both were built.

## More shards, on more copysets

Shards are dealt in rounds of one for each broker, and each round groups the brokers into other triples, still one to a zone. So the shards that a broker leads have no follower in common.
After three rounds the triples repeat. Nine shards lie as they always did, and 18 need only two rounds. That is the idea of copysets (Cidon et al., ATC '13): spread no wider than is of use.

**Who wins the election** was left alone. The plan had been to steer it to the lighter follower. But with no follower in common, no survivor can win twice, whichever wins.
What is left is skew, and only the planner knows all the loads. So it evens out afterwards, with one transfer or two in a row, each of which must gain 5% of the mean.
That also evens out a healthy cluster: `peak` starts at 1.34 times the mean on nine shards, and is at 1.18 within seconds on 18 or 27.

The busiest survivor against their mean, in the planner's model (`planner/tests/`): Zipf 0.8, ten orders of the ranks, eight victims. Each cell is the median and the worst.

| shards | placement | pairs of 36 that stop a shard | just after the elections | 12 s later |
|---|---|---|---|---|
| 9 | closed triples | 9 | 1.76, 2.14 | 1.67, 1.84 |
| 18 | closed triples | 9 | 1.76, 2.14 | 1.36, 1.57 |
| 27 | closed triples | 9 | 1.78, 2.08 | 1.38, 1.54 |
| 18 | two rounds | 18 | 1.45, 1.77 | 1.19, 1.25 |
| 27 | three rounds | 27 | 1.31, 1.66 | 1.17, 1.24 |
| 36 | three rounds | 27 | 1.33, 1.70 | 1.17, 1.24 |

So it takes both. Two partners cannot get below 1.33 however the leads are dealt, and wide placement alone leaves 1.7 at worst.

Real processes agree. `scripts/spread lose`, at a tenth of `peak`, killing broker 1, 4 and 8. All but two of the new runs were at 052c87b,
where a transfer started the 20 s again. Nine shards without broker 1 or 8 were then still at 1.52 and 1.78 after 29 s, and those two were run again.

| build | shards | after 4 s | after 12 s | after 29 s |
|---|---|---|---|---|
| b583c67 | 9 | 1.91, 1.67, 2.29 | 1.87, 1.61, 2.19 | 1.88, 1.62, 2.19 |
| b583c67 | 27 | 1.87, 1.57, 2.08 | 1.86, 1.57, 1.99 | 1.86, 1.55, 2.01 |
| this | 9 | 1.92, 1.67, 2.31 | 1.56, 1.60, 1.84 | 1.15, 1.19, 1.17 |
| this | 18 | 1.48, 1.42, 1.66 | 1.24, 1.23, 1.17 | 1.24, 1.23, 1.18 |
| this | 27 | 1.21, 1.23, 1.67 | 1.16, 1.20, 1.13 | 1.18, 1.20, 1.12 |

What shards cost, at 052c87b. `scripts/spread steady`, 0.4 of `peak`, nine brokers on one quiet machine of 32 cores, three runs:

| shards | brokers' cores | ack p50, ms | ack p99, ms |
|---|---|---|---|
| 9 | 17.4, 17.4, 17.6 | 8.4, 8.4, 8.2 | 16, 71, 63 |
| 18 | 19.6, 20.4, 20.9 | 8.9, 10.2, 9.6 | 16, 77, 54 |
| 27 | 21.7, 22.1, 22.9 | 12.1, 14.8, 14.2 | 27, 89, 75 |

That machine was nearly full, which overstates the latencies. Objects were not counted. A range is cut by size, so under load they should be no more; an idle shard's are cut by time, and double.

## Moving partitions sooner

A move pauses its partition, so it needs a better reason than a transfer does. There are two new ones. A broker is *behind*: its mean acknowledgement has taken over 150 ms in two windows,
and it carries more than most. Or it has stood in for another for 20 s, which a restart does not take. One round now deals up to 32 partitions to all the brokers that keep up, where it had one target.
That is the nine shards' 1.15 to 1.19 above. Nothing moves back when the lost broker returns, since nobody is then above 1.25.

## One shard at three times its load

`scripts/spread surge`, for 20 s, on links that one of nine shards then just overfills. A small topic on all the other shards is timed, before and during. With more shards the surge is smaller too.
Two clusters ran at a time, so the ratios are rough.

| build | shards | machine | the others' p99, against before | its own p99, s | its own at the end, s |
|---|---|---|---|---|---|
| b583c67 | 9 | quiet | 1.42, 1.37, 1.56 | 1.3, 1.5, 1.8 | 1.3, 1.6, 1.5 |
| 052c87b | 9 | quiet | 2.91, 3.79, 5.69 | 6.4, 4.3, 3.1 | 6.3, 4.0, 2.9 |
| 052c87b | 18 | quiet | 0.85, 0.84, 2.02 | 0.05, 0.19, 0.14 | 0.04, 0.05, 0.11 |
| 052c87b | 27 | quiet | 1.11, 1.05, 1.68 | 0.04, 0.14, 0.11 | 0.03, 0.04, 0.08 |
| b583c67 | 9 | very busy | 2.36, 1.70, 1.61 | 2.4, 0.9, 1.8 | 2.6, 0.2, 1.2 |
| this | 9 | very busy | 1.43, 0.94, 0.96, 1.85 | 2.7, 3.1, 5.9, 3.3 | 0.2, 1.6, 5.0, 0.1 |

**The first build was worse than doing nothing.** The hot leader's link filled, so it was found to limp. Its successor then had four times its share, and the planner spent ten seconds on transfers that could not help.
Now a broker above 1.5 times the mean, whose partitions can be shared out, is not blamed for a full link. And a shard that is too much for any broker sheds partitions first.
That was measured only on a machine with a load average of 150, and before quick remedies learned to wait for the strained. In two of those runs the p99 was 300 ms before the surge, so their ratios say little.

The hot shard's own p99 is still worse than b583c67's. The likely cause, not tested: a move first seals all that the shard has, through the link that is already full.
Opening the partition at its target before sealing would avoid that. [Moving partitions](moving-partitions.md) says what that costs.

## Measured again

**The survivors,** on nine separate machines, from the leaders' own rates. Both builds ran at once, each at a quarter of `peak` on nine shards. Brokers 1, 4 and 7 were killed. The target is 1.35.

| build | after 4 s | after 12 s | after 29 s | after 38 s |
|---|---|---|---|---|
| b583c67 | 1.79, 1.59, 1.72 | 1.87, 1.61, 1.74 | 1.88, 1.64, 1.75 | 1.87, 1.63, 1.73 |
| this | 1.78, 1.56, 1.71 | 1.52, 1.59, 1.71 | 1.16, 1.13, 1.17 | 1.20, 1.19, 1.16 |

The moves cost one second with a p99 of 600 to 800 ms, where it was otherwise 140.

**The surge,** at 0.3 of `peak`. The target for the others is 1.5. It is met where the hot leader's link has room, and **missed** where it has not. These are single runs.

| where | link, MB/s | build | the others' p99 | its own p99 at the end |
|---|---|---|---|---|
| one machine | 1,250 | this | 1.07 times | 12 ms |
| | 135 | shedding after two windows | 5.1 times: three bad seconds, the worst 238 ms | 12 ms, from 13 s |
| | 135 | **shedding at once** | 3.0 times: two bad seconds, the worst 138 ms | 12 ms, from 8 s |
| | 110 | after two windows | 35 times: six bad seconds, the worst 826 ms | 3.7 s |
| nine machines | 112 | b583c67 | unchanged | 3.0 s |
| | 112 | after two windows | one bad second, of 432 ms | 100 ms, from 16 s |
| | 112 | at once | nine bad seconds, the worst 1,273 ms | 9.7 s |

On nine machines without a cap, at 0.5 and 0.75 of `peak`, the hot shard kept up and the others' p99 did not move beyond its noise.

The others are untouched while the hot shard is behind. What hurts them is the cure: the partitions that move bring their producers' backlog, which fills their new leaders' links.
So a shard with 1.75 times the mean now sheds as soon as it is behind. In the last run its move's upload kept the link full until it was [found to limp](judging-by-harm.md#what-is-left), and the lead moved too.
Holding back a partition that has just arrived was not built: real producers write to it and to its neighbours on one connection, so those would wait as well.

## The choice

The default stays at one shard for each broker. It is the cheapest, only a quarter of all pairs of disks stop a shard, and shards can be added but never removed. It gets even in half a minute.
Two for each broker is for a cluster that is more than half full: even in 12 s, with no partition paused, for about 17% more CPU and twice the pairs. A third buys little.

An existing cluster gets there with `weir add-shards`. The balancer would have left the new shards empty, since the brokers were even. So a shard with under a quarter of its leader's mean is now filled from that leader's busiest.
Shards that version 1 placed are not placed again.

## What else went wrong

- **Overload moved leads.** With every link at half its need (`scripts/spread overload`), 27 shards had 13 and 21 elections in 18 s. Most were not the planner's. The catalog's entries waited behind the shards',
  so each broker in turn thought itself out of touch, and gave way. It no longer does if both it and the other are strained.
- **Two transfers at every onset** were left. Shards are measured at different times, so when all traffic changes, one window's rates mislead. The first guess was a false gain, so a gain must now last.
  The second was a fresh cluster still settling, so the script waits 10 s more. The third was that overload leaves some brokers under 150 ms, so quick remedies wait while most are over 50.
  None was it. They were the same two shards each time: the older rule that evens out the *counts* of leads was undoing the first plan. Under load it now waits too.
  On the way, runs had 0 to 3 elections, and 21 when three clusters shared the busy machine. The last three, of 27, 18 and 27 shards, counted none.
  But the second's log has two transfers by a broker that was out of touch, as the run ended. That rule still fires at times.
- **Filling fought relieving.** Relief took seven of one shard's twelve partitions, and it then counted as underused. Hence a quarter, where it was a half.
- **Leads that went round for ever.** The simulator had a cluster whose archive had stopped. The catalog's leader left its seals unanswered, and each shard's leader took that for a bad link: 139 terms in 80 s.
- **Three faults that a review found,** each shown in the planner's model only. The rule that nothing moves under overload also kept all load from brokers that were added to cure it;
  it now yields to a broker with plenty to spare. One stall of the busiest broker could show in two windows and move its partitions; under 1.5 times the mean it must now last 8 s.
  And with several shards to a broker, leads chased every burst of 10 s; each broker's own excess must now last, and twice as long for each recent transfer.

Not run: separate machines, stock clients, and the power loss itself.

## The thresholds in full

The cluster evens out the bytes that are produced to each broker. A shard that is on a host counts for its usual leader. A broker carries too much at 1.25 times the mean. It is *behind* while its mean acknowledgement takes over 150 ms.

| when a broker | for | it gives away |
|---|---|---|
| carries too much | 4 s, doubled each time that leads have lately moved, but not in the first five minutes that another is away | leads of shards, to their followers |
| is behind, and carries more than most | 2 s | leads; or else its busiest partitions, after 8 s unless it carries 1.5 times the mean |
| is behind, and one of its shards carries 1.75 times the mean | no time | its busiest partitions |
| carries too much in the first five minutes that another is away | 20 s | its busiest partitions |
| carries too much | `balance.after` | its busiest partitions |

A transfer of leadership costs milliseconds, or behind a full link as long as its queue takes to drain. A partition that moves is paused for a few tenths of a second. The first three rows wait while most brokers take over 50 ms.
While most are behind, nothing moves: add brokers, and shards for them. Neither wait applies while a broker copes with under half the mean, as a new one does.
A broker above 1.5 times the mean is not found to limp for a full link, if its partitions can be shared out.

Leads can be shared out only if a broker has several. `weir add-shards --total 18` gives nine brokers two each, and after `balance.after` the new shards fill from the old.
A lost broker's load is then evened out in about 12 s rather than 30, and no partition is paused. That is [a trade-off](spreading-a-lost-brokers-load.md):
it takes about 17% more CPU, the loss of 18 of the 36 pairs of brokers stops a shard where 9 did, and shards cannot be removed again. More than 512 replicas for each broker are refused.

It makes a shard for each broker, which costs least. If the brokers will be more than half full, give `--shards 18`, so that
[a lost one's load is shared](../docs/operations.md#uneven-load) sooner. If you give `--shards`, make it a multiple of the brokers: with nine brokers and ten
shards, one broker leads two, and carries 1.8 times the mean until partitions have been moved. Shards that are added later take
partitions, and their share of new consumer groups. A group that exists stays where it is.

New partitions go to added shards too, except those of a recreated topic. These take the shards that the deleted topic's had, even if they are added later.

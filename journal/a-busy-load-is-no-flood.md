# A busy load is no flood

**Problem.** Beside one light producer, `peak` [gives way](fair-shares.md), and real traffic always has a light producer.
[One contended run](where-a-light-batch-waits.md#measured) had an ack p99 of 28 ms, against about 11 alone. Fairness may cost `peak` 3%.

## Measured

These are runs of 5 s of half of `peak`, on nine brokers and 16 shared cores, with and without `--beside neighbours/light`. The variants alternated.
The machine was crowded, and more so in the last two rounds. *Intake* is the mean wait for an entry. No metric counts entries, so the log's writes stand in for them.

| round | variant | ack p50, ms | p99 | cores | intake, ms | commit, ms | log writes a second |
|---|---|---|---|---|---|---|---|
| 1 | alone | 11.1 | 31 | 8.5 | 0.9 | 2.0 | |
| 1 | beside | 7.4 | 26 | 9.0 | 1.1 | 1.0 | |
| 2 | alone | 5.5 | 11 | 7.7 | 0.3 | 0.6 | |
| 2 | beside | 6.0 | 19 | 8.3 | 0.6 | 0.7 | |
| 3 | alone | 12.3 | 36 | 8.6 | 0.9 | 2.2 | 12,400 |
| 3 | beside | 44.0 | 373 | 11.4 | 19.6 | 4.5 | 14,300 |
| 3 | beside, with the chosen rule | 15.6 | 50 | 9.4 | 1.2 | 2.9 | 12,500 |
| 4 | alone | 13.3 | 47 | 9.5 | 0.9 | 2.6 | 12,000 |
| 4 | beside | 114.5 | 636 | 11.5 | 65.8 | 6.7 | 11,200 |
| 4 | beside, with the chosen rule | 18.8 | 66 | 9.9 | | | |

So the cost was real, and on a slow machine it was a collapse, with batches waiting at the shard for an entry.
The window takes every slow commit for a queue of the heavy user's making, and shrinks. If commits are slow for another reason, it can shrink below what a steady load needs.
The light producer gained nothing by that. Its p99 was 40 and 66 ms in rounds 3 and 4, and 26 and 36 with the chosen rule.

## Each part by itself

A temporary build switched parts off, for one run each. The p99 followed the machine's load, so the table gives the share of batches that waited over 7.5 ms for an entry. Alone, that was 0.07% and 0.13%.

| beside a light producer | share |
|---|---|
| unchanged | 0.71% |
| no probes | 0.64% |
| no limit on the window | 0.28% |
| no probes, and at least 1 MiB while the queue empties | 0.06% |
| no probes, limit, short turns, unpaced entries or shared turn on client threads | 0.11% |

The last three parts were not tried one by one.

## Chosen

**While a shard's queue has been emptied within the last 100 ms, its window is at least 1 MiB, and nothing is stopped for a probe.** A flood's queue stands, so it is held as before.
The price is that a heavy user who keeps under 1 MiB in flight is not narrowed. On a link of 100 MB/s that could put 10 ms ahead of a light batch, which was not measured.

These are runs of `weir bench neighbours --duration 3s` on the same crowded cores. They show no loss beyond their noise, which is several milliseconds.

| heavy user | rule | light's ack p99, ms | the same alone | heavy's share of its rate alone |
|---|---|---|---|---|
| backfill | before | 3.9, 6.3, 9.3 | 2.3, 3.1, 2.9 | 101%, 85%, 97% |
| backfill | chosen | 6.8, 7.0, 9.5 | 2.6, 3.2, 5.1 | 99%, 75%, 102% |
| tiny records | before | 7.9 | 2.3 | 71% |
| tiny records | chosen | 6.8 | 3.0 | 124% |

## What is left

**The target of 3% is not shown to be met.** With the rule, `peak` took 4% and 10% more cores than alone, which includes the light producer's own work, and its p99 was 40% higher.
All of these figures, and the whole of `peak`, must be taken again on a quiet machine.

## Commits that are slower than the slack

A standing queue later got 4 ms of slack for its first 3 s. Where commits took longer than that, one hiccup still narrowed the window below the load's rate for good.
In the window's own model, with `peak`'s weight for a shard and commits of 5 ms, 226 MB still waited 2.7 s after a hiccup of 0.3 s. Now nothing does, with commits of up to 8 ms.

**A load keeps room for 1.25 times the rate at which it last kept up for a second.** That holds for 20 s, in which probes learn the slower commit. It widens no window beyond 1 MiB, so it cannot feed on its own queue.
The price is that a link which falls below a steady load's rate keeps its whole window ahead of a light batch for those 20 s. A load that has never kept up has no such rate. No cluster was timed with this rule.

A review measured that price, with the window alone in front of a modelled link. These are the longest waits at the link from 4 to 19 s after it slowed.

| load | link | window | without the rule | with it | if it kept at most 1 MiB |
|---|---|---|---|---|---|
| 100 MB/s, evenly | 60 MB/s | 1.2 MB | 4 ms | 23 ms | 23 ms |
| 100 MB/s, in bursts of 1 MB | 60 MB/s | 9.4 MB | 4 ms | 124 ms | 23 ms |
| 100 MB/s, in bursts of 1 MB | 12.5 MB/s | 9.4 MB | 13 ms | 1,005 ms | 112 ms |

That cap was not adopted, since a load that needs more than 1 MiB in flight would again fall behind for good. No cluster was timed with it either.

Letting the least time to commit jump to a slow probe's was rejected, by reasoning. Once every shard is narrowed the machine is idle, and probes are quick again.

**So the rule was taken out again.** It made a light producer's wait on a slowed link up to 77 times as long, an older test had to be shortened for it, and no cluster had shown its gain. Commit 87bcda7b has it.

## Room for as long as it helps

The capped form would still have cost a light batch 23 ms in place of 4, for 20 s, and the older test would still have had to be shortened. But the two cases can be told apart by what the room achieves.
If commits are slow whatever the window is, the load goes faster than its steady rate. If a link is the limit, it does not.

**So a load keeps room for 1.25 times its steady rate, up to 1 MiB, and loses it after any second in which it went slower than that rate.** The queue's first second is not judged, since it has the hiccup in it.
In the model, nothing waits 2.7 s after a hiccup, with commits of 5, 6 and 8 ms. The older test passes unchanged. These are the longest waits at a link that falls below a load of 100 MB/s, in ms.

| load | link | second 1 | 2 | 3 | 4 | 5 to 20 |
|---|---|---|---|---|---|---|
| evenly | 95 MB/s | 14 | 14 | 13 | 5 | 3 |
| evenly | 60 MB/s | 23 | 23 | 22 | 5 | 3 |
| in bursts of 1 MB | 60 MB/s | 201 | 23 | 22 | 5 | 3 |
| in bursts of 1 MB | 12.5 MB/s | 969 | 877 | 410 | 7 | 13 |

Without the rule, the first three rows have 5 or 6 ms in seconds 2 and 3, and the rest is the same within 1 ms. So the price is at most 1 MiB ahead of a light batch, for about 2 s.
A link that carries between 1 and 1.25 times the load keeps that 1 MiB while the load catches up, or for 20 s if it has become a flood.

**No cluster has shown the collapse, or its cure.** Half of `peak` ran on three brokers beside a light producer, with commits of 8 ms and a leader's pause of 0.2 s. It caught up within a second, with the rule and without, in one run each.
A load that needs over 1 MiB in flight, or whose hiccup lasts into the judged second, is narrowed as before. That remains a known issue.

These are a light producer's ack p99s in ms, from `weir bench neighbours --warmup 1s --duration 4s` on three brokers and one shard. The builds ran in turn, and the one with the rule also had other work of that day.

| heavy user | without the rule | with it |
|---|---|---|
| tiny records | 4.4, 4.5, 4.1 | 4.4, 3.9, 3.5 |
| backfill | 9.9, 4.1, 4.1, 17.9, 18.9, 27.1, 8.2 | 11.5, 4.4, 12.1, 17.8, 11.1, 11.5, 17.1 |

They show no loss beyond their noise, which is large beside a backfill. There both builds mostly miss the aim of 7 ms, and more so the faster the backfill goes. We did not find why.

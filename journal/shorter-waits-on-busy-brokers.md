# Shorter waits on busy brokers

**Problem.** `peak` had a p99 of 10.9 ms for a target of 10.1, and high loads had up to twice their targets. [A light consumer](where-a-light-batch-waits.md) missed its target by up to 1.8 ms.

Each figure is one run of a guided build on a quiet machine of 32 EPYC cores, with files in memory. A trial build took its constants from the environment.
**The chosen constants were not timed all together.**

## The pace

Runs took 5 s. A cell has the cores and the ack p99 in ms.

| a busy shard's pace | `peak` |
|---|---|
| 2 ms, from 82% of a thread | 9.8, 10.1 |
| always 1 ms | 10.0, 8.7 |
| 1.5 ms from 82%, now with a stale profile and four client threads | 11.5, 11.2 |
| 1.5 ms from 60% | 9.9, 9.9 |
| the same, and a task leaves its thread only if 60% of the time is in long rounds (chosen) | 9.3, 9.6 |

In the last row no consumers' thread was niced. With two niced ones it was 9.4, 9.8. Events gave 10.9, 9.9, and a twentieth of `peak` 3.8, 7.7.
Keyed producers gave 14.3, 12.7 under the old rule for leaving. With the new one, and a limit of 93%, they gave 14.2, 16.7. So they still spread, and miss their target for cores.

## High loads

The largest cause of their tails was `weir dev`, which allowed each broker two threads for producers. A real broker has up to a quarter of its cores.
It now allows four on this machine. A third is used only when two are 80% busy, so that `peak` stays on two.

| | twice `peak` on three brokers | three times `peak` |
|---|---|---|
| two threads, at 2 ms | 12.3, 16.6 | 16.3, 41.3 |
| four, at 2 ms | | 17.7, 26.1 |
| up to four, at 1.5 ms (chosen) | 13.6, 15.1 | 18.0, 24.6 |
| the same, with later spreading | | 17.9, 23.8 |
| up to four, at 1 ms | 13.6, 12.0 | |
| the same, with earlier spreading of both kinds of thread | 14.3, 12.7 | |

So a broker whose shards have spread may be better off at 1 ms. That was not timed with keys, nor at three times `peak`, where 29 of the 32 cores are busy.

## A light user

Runs took 3 s, on three brokers and one shard. A cell has the light user's p99 to its acknowledgement and to its consumer, and the heavy user's share of its rate alone.
Alone, both p99s were 1.5 to 2.3 ms, so the targets are about 7 ms and 90%. Each row includes those above it, unless it says otherwise.

| | tiny records | backfill |
|---|---|---|
| before | 5.7, 10.3, 91% | 6.6, 8.1, 102% |
| A round of heartbeats confirms its fetch, and no entry in flight is awaited. | 6.1, 8.6, 94% | 4.4, 9.8, 90% |
| Client threads keep to no tick during a flood. | 6.1, 8.3, 103% | 5.7, 7.9, 100% |
| Without that, light users get a spare client thread, and the shard answers in the turn of the confirmation. | 5.5, 7.9, 91% | 6.6, 7.6, 95% |
| Consumers' threads are not niced, and ask for short turns. | 5.3, 6.7, 98% | 7.1, 7.3, 101% |
| No ticks again, 0.6 ms of slack, and a least window of 96 KiB. | 3.4, 5.4, 89% | 5.7, 5.8, 105% |

We had blamed the fetch's own commit alone. A trace showed that the way back through the consumers' thread took 2 ms at p99, even on a thread of its own, because a niced thread waits for a processor.
All were kept, with two changes. The slack is 0.7 ms, to leave the heavy user its 90%. And only the last consumers' thread is not niced, so that acknowledgements still go before a replay.
The flood, the replays and the fan-out were not timed again beside a light user.

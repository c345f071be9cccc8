# Where a follower's readers lose their time

**Problem.** With `client.rack`, end-to-end p99 was [208 ms against 96 from leaders](reading-from-followers.md#figures), and may be 5 ms more at most. In one run of five, 5.8% of bytes crossed zones.

Unless it says otherwise, a run here is `fleet` on nine brokers and six generators, on machines of 4 cores, for 15 s after 6. Any two machines were 1 ms apart when idle, in one zone or not.
So crossing a zone cost a leader's reader nothing. The generators' clocks were set before each run. A share scales the rate, topics, producers and groups. Every record matched in every run, and no error would have reached an application.

## Most of it came with the verdicts

The old code, at 053ae816, with limping verdicts switched off, in this order:

| share | reads from | across zones | ack p50, ms | p99 | end to end p50 | p99 |
|---|---|---|---|---|---|---|
| 10% | leaders | 64% | 12.3 | 38 | 17.3 | 55 |
| 10% | its rack | 0 | 10.0 | 24 | 17.2 | 44 |
| 10% | leaders | 66% | 10.8 | 24 | 15.1 | 34 |
| 10% | its rack | 0 | 9.6 | 19 | 16.0 | 33 |
| 20% | leaders | 67% | 15.9 | 42 | 24.0 | 66 |
| 20% | its rack | 0 | 13.0 | 41 | 24.2 | 66 |
| 20% | leaders | 67% | 13.9 | 29 | 20.6 | 46 |
| 20% | its rack | 0 | 13.6 | 31 | 24.6 | 60 |

So bytes cross zones only while a follower is unfit. And the long tail was [readers returning to a cold follower](readers-that-come-to-a-cold-follower.md), which is cured.
What is left is about 3 ms at p50 and 12 ms at p99, at 20%. Three causes were tried.

## The wait before asking the leader

A fetch that kept up waited 2 ms for others to share its request, which its fetch tick was meant to hide. Under load a fetcher was answered every 13 ms or so, against a tick of 8, so nothing was hidden.
Three runs each at 20%, in turn:

| a follower asks | from ack to consumer at p50, ms | end to end p99 | brokers' cores |
|---|---|---|---|
| after 2 ms | 14.3, 12.0, 11.1 | 86, 63, 63 | 9.6, 9.6, 9.9 |
| at once | 10.1, 10.6, 10.8 | 67, 56, 68 | 10.1, 9.8, 10.1 |
| **when the tick is two round trips away, or after 2 ms** | 10.2, 10.6, 10.3 | 63, 65, 56 | 9.8, 9.8, 9.8 |
| from leaders, for comparison | 7.4, 7.0, 7.2 | 49, 49, 52 | 9.4, 9.4, 9.2 |

That gained 1 to 2 ms at p50, and nothing that shows at p99.

## Answers that grow old while the slowest shard is awaited

In its own zone a consumer has three fetches, each over three shards. From leaders it has nine, of one shard each. A fetch waits for all its shards, so the early parts miss what comes meanwhile.
8967e83d asked those parts a second time, without a confirmation, and took the answer only if it reached further. It was removed in the next commit.

| a part is asked again if it is older than | end to end p99, nine machines | one machine |
|---|---|---|
| 1.5 ms | 58, 67 | 42, 43, 40 |
| 5 ms | 60, 68 | |
| never | 173, 69, and 63, 65, 56 above | 43, 45, 41 |

The run with 173 ms had a stall in its acknowledgements too. The one machine had 32 cores, and a relay that put 1 ms between its brokers.

## The part that the broker leads itself

That part is confirmed by the next commit, which takes a write, and the other two wait for it. A round of heartbeats would be quicker. To see the most that this could give, the confirmation was left out
altogether, which breaks P6. On the one machine p99 was 44, 45 and 45 ms, against 43, 45 and 41. So it was not built. It was not tried on separate machines.

Reading from leaders there had a p99 of 73 to 155 ms. That is no fair comparison: it makes more requests than that one machine seems to have carried.

## What remains

This is reasoned, not measured. A follower hears of a commit one hop after its leader. And each fetch there needs a word from two other brokers, so a machine that stalls holds up the readers of two more zones'
followers, for all three of their shards. The host took a quarter to nearly half of some machine's processors in almost every run. The only cure that we see is to answer for some shards and stay silent on the rest.
In a fetch session silence means that the high watermark has not moved, which P6 forbids.

## The targets

With all of the above, but still with the older detector of limping brokers, and the host at its busiest. The first run was a warm-up.

| share | reads from | across zones | ack p50, ms | p99 | end to end p50 | p99 | cores | a broker was found to limp |
|---|---|---|---|---|---|---|---|---|
| 10% | its rack, to warm up | 2.7% | 15.8 | 45 | 27.1 | 79 | 8.2 | yes |
| 10% | leaders | 68% | 15.9 | 42 | 22.4 | 61 | 7.8 | |
| 10% | its rack | 1.2% | 11.5 | 39 | 18.9 | 68 | 8.1 | yes |
| 10% | leaders | 67% | 16.0 | 44 | 22.2 | 63 | 7.6 | |
| 10% | its rack | 4.5% | 13.8 | 41 | 23.7 | 63 | 7.9 | yes |
| 10% | leaders | 66% | 15.0 | 50 | 22.0 | 72 | 7.7 | yes |
| 10% | its rack | 0.06% | 12.3 | 39 | 21.2 | 62 | 8.5 | |
| 20% | leaders | 66% | 21.7 | 54 | 31.5 | 86 | 9.5 | |
| 20% | its rack | 1.5% | 16.1 | 68 | 29.6 | 108 | 9.5 | yes |
| 20% | leaders | 68% | 17.8 | 53 | 26.5 | 80 | 9.4 | |
| 20% | its rack | 0 | 18.9 | 74 | 39.1 | 124 | 8.7 | |
| 20% | leaders | 67% | 18.6 | 54 | 27.9 | 81 | 9.8 | |
| 20% | its rack | 0 | 19.0 | 88 | 37.9 | 142 | 9.2 | |

No record was later than 607 ms, through all those verdicts. At 20% ack p99 was a quarter to two thirds worse with racks, where earlier that hour it had been level. The cause was not found.

**At 6206bd4b**, with the present detector, at 10%:

| reads from | across zones | ack p50, ms | p99 | end to end p50 | p99 | cores | most cores that the host took from a machine |
|---|---|---|---|---|---|---|---|
| its rack, to warm up | 0 | 13.5 | 46 | 24.0 | 75 | 8.2 | 1.3 |
| leaders | 68% | 11.7 | 22 | 16.4 | 34 | 8.4 | 0.5 |
| its rack | 0 | 14.2 | 41 | 25.1 | 65 | 7.7 | 1.2 |
| leaders | 67% | 11.6 | 30 | 16.4 | 43 | 8.0 | 1.1 |
| its rack, with a verdict | 2.0% | 12.3 | 47 | 21.9 | 70 | 7.9 | 2.0 |
| leaders | 66% | 13.7 | 38 | 19.6 | 56 | 7.9 | 1.3 |
| its rack | 0 | 11.7 | 30 | 19.2 | 46 | 8.0 | 1.2 |

| target | in these three pairs | in the three at 10% before | |
|---|---|---|---|
| at most 5% across zones | 0, 2.0%, 0 | 1.2%, 4.5%, 0.06% | met |
| end-to-end p99 at most 5 ms more | +31, +27, -10 | +7, 0, -10 | **missed** |
| ack p99 within 10% | +87%, +57%, -23% | -6%, -6%, -23% | **missed** |
| brokers' cores within 10% | -8%, -1%, +1% | +3%, +4%, +11% | met, but for one pair |

Both p99s follow what the host takes, and move further between runs of one kind than the targets allow. These machines can show neither target to be met.

**One hot partition**, at that commit. Three brokers on links of 100 MB/s, on one machine of 4 cores. Each row is five runs of 10 s, on five such machines.

| reads from | MB/s | ack p50, ms | ack p99 | end to end p99 |
|---|---|---|---|---|
| the leader | **9** | 4.8 to 5.1 | 9, 10, 11, 11, 38 | 18 to 255 |
| the leader | 11 | 18 to 20 | 27, 36, 94, 115, 125 | 1,725 to 2,671 |
| its rack | 13 | 3.6 to 4.6 | 7, 7, 8, 11, 14 | 15 to 21 |
| its rack | **16** | 3.2 to 3.6 | 8, 8, 8, 9, 9 | 15 to 16 |

That is 1.8 times the rate that held, and 1.45 times one that did not.

## Wrong guesses

- That the fetch tick hides the round trip to the leader. It does only while the two together fit in one tick.
- That a second look would take a whole turn off the slowest records.

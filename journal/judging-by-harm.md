# Judging a slow broker by the harm that it does

[The second version](limping-brokers.md) still moved a lead every half minute on nine healthy machines. Each false alarm made the next verdict wait longer, so a real fault
then waited 3.5 to 30 s. In three runs of three, a broker that was stopped 80% of the time for 6 s was not named in that time.

## What the false alarms were

Every broker logged its probes and its waits, twenty times a second, for 12 minutes of load. Nearly all the verdicts were on one machine that was merely weak. Its producers waited 35 ms
where its neighbours' waited 17, and under a stand-in with two shards they waited 30. So the move gained nothing. It was a little over the limit in one tick of eight, and the score
gave any late tick much the same weight, and more to the first of a run. Without a lead it looked well, so it got the lead back.

## The rule

The logs were replayed under other rules. They had a stuttering processor, delay, loss, a thin link and a slow disk in them, besides the weak machine.

| a late tick counts | the weak machine | 5% loss |
|---|---|---|
| its whole delay, which fades by 2% a tick | did as much harm as the real stops | not tried |
| its excess over the limit, less what good ticks are under it (CUSUM) | mostly passed | never found |
| that excess, as a share of the limit | was found in three runs of five, with a leak small enough for loss | took about 10 s |
| **the square of that share, and at most 4** | passed at half of `peak`, except in one run | 4.4 s |

A lost packet is a rare wait of several times the limit, and a weak machine has frequent ones that are just over it. The square tells them apart, and it is the long waits that set a p99.
The limit is three times what the other brokers take, so a noisy cluster asks for more by itself. That made the waits after false alarms needless, and the limit of one unfit broker in nine. Both are gone.

The limit was then tried lower, on 690 s of logs that had weak machines in them:

| the limit | verdicts on them | 100 ms of delay, where a healthy p99 is 140 ms |
|---|---|---|
| **3 times the others' recent worst** | 6 | one of two found |
| 3 times their mean | 9 | one of two |
| 2.5 times their worst | 11 | one of two |
| 2 times their worst | 16 | both |

The replay overstates those verdicts, since it does not take the lead away. None of those limits found a steady delay without more of them. What marks such a delay is that it never lets up,
so a peer whose small probes take 25 ms more than the others' worst, ten times running, is late too. That rule came last, and only the rows that say so were measured with it.

A machine that limps only under a leader's load now sits out four times as long after each relapse,
so it is tried at most six times in the first twenty minutes, and once in ten after that. Its quarantine ends if its stand-in limps, or keeps producers waiting 50 ms.

## What a move cost

- **A new leader uploaded what it inherited in a burst,** up to two ranges, since it did not know how long they had taken to fill. They now take the longest pace.
- **The old leader went on uploading** what nobody would record. In one log its probes were stuck for 8 s after it had given way, probably behind those connections. It now abandons them.

A planned transfer takes 10 to 115 ms from its start until the new leader serves. The earlier worst seconds of 1.4 and 12 s did not recur on these machines with the old code either,
whose stand-ins had room. So that the burst caused them is inferred, not shown.

With no fault, at 0.75 of `peak` on nine machines of 4 cores, in runs of 100 to 150 s. The machines' noise changed from run to run. "Off" is `tuning.tolerated_delay=1m`.

| | verdicts | ack p99, ms | of the worst second | slowest |
|---|---|---|---|---|
| the second version, in 100 s | 1 | 108 | 289 | 457 |
| the same with paced uploads, and one real fault | 4 false | 150 | 354 | 535 |
| this, twice | 0, 1 | 108, 113 | 178, 267 | 330, 385 |
| this, with the rule for a steady delay | 1 | 103 | 228 | 352 |
| off, three times, the first in 80 s | | 140, 107, 97 | 259, 198, 144 | 453, 343, 252 |

In two shorter runs for another purpose, at 0.5 and 0.75, there were three more verdicts in 125 s, and the worst second was 358 ms. So false alarms are rarer, and not gone.

## The faults

A ratio is the p99 from 5 s after the onset, against healthy. The targets are 1.5, 2 s for the slowest, and 5 s until the status names the broker.

**On one machine** of 32 cores, at `46fc73c0`: `scripts/limp --scale 0.4 --lasts 9`. The healthy p99 was 34.6, 30.0 and 28.4 ms, with 20 cores busy.
`b583c67` was not run again. Its column is [the earlier single run](limping-brokers.md#what-was-measured), whose healthy p99 was 18 ms.

| fault | ratio | slowest, ms | named in, s | `b583c67`: p99, ms | slowest, ms |
|---|---|---|---|---|---|
| a fifth of the processor | 0.92, 1.00, 1.15 | 276, 266, 310 | 0.4 | 171 | 374 |
| a third of the link | 0.99, 1.42, 1.11 | 639, 625, 637 | 0.4 to 0.5 | 6,128 | 10,666 |
| large packets dropped | 1.07, **1.57**, 1.08 | 678, 618, 607 | 0.4 | 10,748 | 13,861 |
| a disk of 100 operations a second | 0.83, 1.01, 1.13 | 104, 71, 139 | 3.6 to 3.7 | 13 | 39 |

**On nine machines,** on three victims in turn. A ratio here is of the mean of the seconds' p99s. The first two rows are at 0.3 of `peak`, with a healthy p99 of about 50 ms, from a fifth of the producers.
In the noisy ones, both builds ran at once on the same machines, at 0.2 each. That filled the tunnels with packets, and a healthy p99 was 140 ms.

| fault | build | ratio | slowest, ms | named in, s |
|---|---|---|---|---|
| 100 ms of delay | this | **1.96**, **1.77**, 1.14 | 463, 508, 411 | 1.0, 0.8, 0.7 |
| 5% loss | this | 0.64, 1.12, about 1 | 696, **17,023**, 377 | 4.8, **6.6**, not known |
| delay, noisy | this | 0.87, **2.24**, 0.82 | 1,098, 582, 596 | 1.0, **never**, 3.3 |
| | `b583c67` | 1.94, 2.37, 2.38 | 1,071, 570, 715 | |
| delay, four clusters at once, healthy p99 80 ms | this | about 3 | 890 to 1,627 | **not in 100 s** |
| | with the rule for a steady delay | **1.54**, 1.11, 1.43, 1.16, **3.91**, 0.93 | 401 to 977 | 2.4 to 3.6 |
| | `b583c67` | 4.73, 5.06 | 430, 436 | |
| loss, noisy | this | 1.22, 1.09, 1.18 | 1,443, 995, 965 | **never** |
| | `b583c67` | 1.24, 1.16, 1.11 | 1,707, 1,765, 1,199 | |

After the delay the p99 stayed high though the lead had moved: a stand-in there has twice the packets. The 17 s was a reset that was itself lost. That producer had five requests in flight, so it sent nothing that would
have drawn another. A broker now ends the stream first and then resets it, so both packets would have to be lost. That was not tried again with a verdict for loss. The third victim of loss was named for a slow disk, which may have been chance.

**Changes of leader,** the most of any shard. The first six rows come and go every 10 s, for about two minutes. Packets, overload and restarts were on one starved machine.
The rest were on nine noisy ones, two or three faults at a time. For the first three rows, three clusters and one of `b583c67` shared them, so those runs are not independent.
The processor's fault went unnoticed in some of its turns, so its quarantine ran out. Loss mostly went unnoticed altogether.

| | target | this | `b583c67` |
|---|---|---|---|
| processor | 4 | **3, 5, 5**; alone, 1 | 0 |
| link | 4 | 1, 1, 1 | 11, 11 |
| disk | 4 | 2, 4, 2 | 6, 0 |
| delay | 4 | 2, 2 | 0, 0 |
| loss | 4 | 0, 0 | 0, 0 |
| large packets | 4 | 1, 1, 1 | 0, 0, 0, with waits of 17 s |
| twice the load that the links take | 0 | 0, 0, 0, 0 | 0, 0, 0 |
| all lose power and start at once | 2 | 2, 2, 2, 2 | 3, 5, 5 |

**Stock producers** on their defaults, on one busy machine: `scripts/limp --stock --scale 0.02`. The slowest acknowledgement, in ms:

| fault | Java | librdkafka |
|---|---|---|
| a fifth of the processor | 106, 285, 106 | 214, 306, 207 |
| a third of the link | 914, 916, 801 | 1,038, 953, 896 |
| large packets dropped | 724, 701, 880 | 928, 901, 954 |

[A surge, and the survivors' load](spreading-a-lost-brokers-load.md#measured-again) have their own entry.

**Hiccups everywhere** showed [a stand-in that could not hand back](handing-back-over-a-full-link.md).

## What went wrong

- **The catalog stayed with a broker whose link was thin.** Its other voters send that broker little, and under the new rule did not notice. Seals went unanswered, and the neighbours each thought that they
  alone were out of touch: they passed three shards back and forth six times in nine seconds. Now any log's verdict takes the catalog too, and that transfer waits 3 s.
- **A full link looks like a thin one.** In a surge the commits stall for a second at a time, the rate falls, and the broker no longer seems busy. In one run its lead went to a neighbour, and the other shards' p99 rose 66 times.
  A broker that fell behind in a surge now stays excused while the memory of it fades, which takes about ten seconds.

## What is left

- A fault has to stand out from the noise. Where a healthy p99 is 140 ms, 5% loss is never found. It then costs about a fifth.
- A stall of 400 ms always moves the lead, however many have before. That is the price of the 2 s.
- A fault that strikes during a surge is found up to ten seconds late. Yet that was too short once: a move's upload kept the link full for longer, and the lead moved.

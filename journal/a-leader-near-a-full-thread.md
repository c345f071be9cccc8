# A leader near a full thread

**Problem.** `peak` had an ack p99 of 11.2 ms on 12.5 cores at `a777ca0a`, and 14.0 ms on 14.8 at `86a7691b`. The two were timed hours apart. We took that for a regression, and suspected [the subscriptions that stand](standing-subscriptions.md).

All runs are from a virtual machine of 32 EPYC processors, with files in memory. A cell has the ack p99 in ms, and then the brokers' cores.

## No commit made it

The two ran in turn under one generator, with LTO.

| `peak` | first | second | third |
|---|---|---|---|
| `a777ca0a` | 15.6, 15.0 | 12.2, 13.4 | 10.8, 12.0 |
| cores that the host took | 0.86 | 0.21 | 0.04 |
| `987be365` | 13.5, 14.4 | 12.2, 13.6 | 12.5, 14.3 |
| cores that the host took | 0.43 | 0.10 | 0.11 |

The old build's own range covers both figures. Three runs cannot rule out a loss of a few percent.

**The cause is a thread at its limit.** A gathered leader has its three shards and its peers' sockets on one thread, which runs for 82 to 89% of the time. It got help only once 60% of its time was in long rounds.
So a host that is a little slower puts a queue there, and a commit in memory takes 1.5 ms. The client threads count their waits for a processor as load, so such a host also makes more of them run.

## Trials

The host varied too much for single runs. So a trial build [changed its ways](the-produce-path-on-a-full-machine.md#trials) every 0.5 to 2 s, and timed each acknowledgement from the socket, without the linger. It had no LTO.
Each cell is the median of 7 to 30 such spells. Compare a cell only with the unchanged one beside it. Six runs are left out, because the host took over eight cores or the leads spread.

| change | scenario | unchanged | changed | |
|---|---|---|---|---|
| a busy partition leaves its subscription after 2 fetches, not 6 | `peak` | 6.6, 14.95 | 6.4, 15.03 | no gain |
| | `wide` | 8.7, 10.12 | 9.3, 10.08 | |
| a quiet one joins it after 3 fetches, not 6 | `wide`, twice | 8.7, 10.12; 10.0, 10.90 | 8.8, 9.67; 10.2, 10.65 | not kept |
| | `peak-keyed` | 14.2, 15.61 | 16.4, 15.88 | |
| a thread for each leading shard, against one for all | `peak` | 12.7, 13.87 | 9.0, 15.40 | |
| the peers' sockets apart, against one thread | `peak` | 12.7, 13.87 | 9.9, 15.31 | |
| two producers' threads, against about four | `peak`, twice | 12.7, 13.87; 16.9, 14.20 | 10.7, 13.35; 17.4, 13.23 | not kept: they were 77 to 82% awake |
| one consumers' thread | `peak` | 7.7, 15.23 | 8.2, 14.85 | not kept: its end-to-end time is unknown |
| | `production` | 19.5, 16.19 | 18.3, 15.47 | |
| naps of at most 0.25 ms | `one-shard` | 8.9, 7.04 | 7.5, 6.98 | kept, where they win |
| | `light` | 4.4, 2.36 | 4.4, 2.50 | |
| | `peak` | 7.7, 15.23 | 8.2, 15.46 | |
| | `production` | 15.8, 16.50 | 16.9, 16.30 | |

Whole runs then tried lower limits for spreading, on a quiet host.

| a task leaves its thread from | `peak` | `production` |
|---|---|---|
| 85% awake, and 60% in long rounds | 13.2, 14.6; 11.5, 13.6; 12.2, 13.6; 11.9, 13.5 | 20.9, 17.2; 19.2, 16.9 |
| 80% and 25% | 11.6, 15.6; 10.8, 14.1; 11.2, 15.0; 11.0, 14.4 | 26.7, 18.2; 23.9, 18.2 |
| 70% and 10% | 11.5, 15.9; 10.9, 14.6; 10.9, 15.0; 10.9, 14.9 | |

So earlier spreading wins in `peak` and loses in `production`. There a leader's thread is awake for 76% of the time but runs for 66%, and more threads only lengthen the wait for a processor.

## Chosen

- **A task also leaves a thread that runs for 78% of the time, and has 20% in long rounds.** That goes by the thread's own processor clock, so waiting does not count. The old rule stays.
- **A producers' thread looks at its sockets between ticks, if it is awake for 45% of the time and its naps end under 0.15 ms late.** It has then served most requests before the tick. Naps ended 0.05 ms late in `one-shard`, and 0.2 to 0.4 in `production`.

Both ran together, in turn with the commit before them. The builds had LTO, and the host took 0.11 cores at most. `production` measured 14 s after 12.

| | before | after |
|---|---|---|
| `peak` | 11.8, 13.4; 11.8, 13.4; 13.1, 14.3 | 11.0, 14.8; 10.8, 14.8; 11.4, 14.8 |
| `production` | 19.2, 16.9; 18.8, 16.6; 20.8, 17.2 | 20.2, 17.4; 20.0, 17.3; 19.3, 17.2 |
| `one-shard` | 13.3, 6.7; 13.4, 6.6; 13.4, 6.4 | 12.0, 6.7; 11.8, 6.6; 11.9, 6.2 |
| `wide` | 13.3, 9.5; 13.5, 8.7; 13.3, 9.1 | 12.5, 8.9; 13.0, 9.3; 13.0, 9.3 |

By the trials, the gain in `one-shard` is the naps', and that in `peak` is the spreading's. **The latter is bought with a tenth more cores,** and `production` pays about 2.5% for nothing.
We took it because a leader uses those cores only when it is nearly full, and its p99 then follows the host much less.

## What is left

- **`production` gained nothing.** Its profile is as flat as before, and its threads still wait for 9 processors.
- **`peak` does not fit this machine once its leads have spread.** In three runs the host was slow early on, and the leads spread. Requests then rose by up to 85%, the brokers took up to 19 cores, and the p99 was seconds. Two of them lasted 40 s and more at that rate of requests.
- **A client thread that waits 8 ms for a processor calls in all the others.** Going by its own clock might save 3 to 7% of the cores, to judge by the rows on fewer threads. It was not built.

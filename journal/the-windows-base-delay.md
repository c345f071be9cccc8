# The delay that the send window does not cause

## The problem

[The send window](one-send-window.md) ended the stall beside replays, but on nine separate machines it left them 669 MB/s of a wanted 1,500. Nobody had measured why.

**The questions,** written before the machines were started.

1. On nine brokers, which of the two windows holds the replays back, and what does each wait for?
2. How do the replays' rate and the ack p99 depend there on the bytes that each window allows?

Three brokers neither collapsed without a window nor starved with one, so only the whole run can say.
Trial builds read their constants from a file while they ran, so one run tried several settings in turn, for ten seconds each. Each row below is 14 such seconds.
The machines' links are tunnels, and their hosts take processors at will, so only large differences count.

## What held them back

Hosts took two of a broker's eight cores in this run, and producers had fallen behind before the replays began. So it says nothing of acknowledgements.

| the send window | the window for downloads | MB/s replayed | MB in a broker's send window | its sockets' round trip, ms |
|---|---|---|---|---|
| as it was | as it was | 398 | 0.6 | 21 |
| as it was | 16 MB | 372 | 0.6 | 19 |
| 10 ms of the best rate in 5 s | 16 MB | 601 | 1.0 | 19 |
| 2 MB | as it was | 647 | 1.8 | 20 |
| 2 MB | 16 MB | 662 | 1.9 | 20 |
| 6 MB | 16 MB | 1,295 | 5.6 | 31 |

**It was the send window,** in which somebody waited 98% of the time. A round trip took 20 ms whether it held 0.6 MB or 2, so that delay was not its own. The window for downloads made no difference, and was left as it is.

The same held on one machine. The test of 200 replays took 19 to 21 s whatever the window for downloads allowed, and 9.4 s with a send window that never closed.

## The design

At its floor on noisy machines, a window looks just as it does on a thin link that is full. Only an experiment tells them apart.

| question | answer |
|---|---|
| How large is it? | What the best rate of late carries in the *base delay* and 10 ms. Losses shorten those 10 ms, as before. |
| What is the base delay? | Once a second the window shrinks to half of what the base delay holds, for three rounds. It is the mean time that bytes then take, by Little's law. The shorter of the last two measurements counts. |
| Why the best rate? | A distant consumer has nothing on its way between two answers. The best rate fades in a second, or in eight rounds while the window is full. |
| How much may one socket take? | An equal share of half the window may wait in it unsent. |
| Whose turn is it? | Every other turn goes to the reader that has waited longest, and the rest to the one that moves most slowly through history. |

A mean is used, and not BBR's minimum, because the shortest round trip there was 3 ms and the usual one 20.

## What was tried

These two runs had the same machines. The ack p99 is the median generator's in the median second, and was 36 and 31 ms before the replays.

| run | the window | MB/s replayed | ack p99, ms | the worst generator's |
|---|---|---|---|---|
| first | half the base delay, and 10 ms | 965 | 69 | 107 |
| first | the base delay and 5 ms | 1,007 | 60 | 95 |
| first | the base delay and 10 ms | 1,334 | 72 | 175 |
| first | the same, whatever is lost | 1,587 | 80 | 171 |
| first | the base delay and 20 ms | 1,523 | 71 | 247 |
| second | 10 ms whatever is lost, with half the window for a socket | 1,793 | 130 | 221 |
| second | with an eighth | 1,944 | 87 | 210 |
| second | with a 32nd | 2,141 | 102 | 212 |
| second | 5 ms, with an eighth | 1,742 | 79 | 130 |
| second | 5 ms, with a 32nd, and all bytes count until they are acknowledged | 1,937 | 78 | 133 |

**No setting kept the p99 within 1.5 times its calm value,** not even at 1,000 MB/s. The tunnel's one busy thread took up to 0.83 of a core, and a bare round trip 9 ms at the median.

- **Counting every byte for the link's delay and 20 ms at most** needed no rule for distant readers, and passed the thin links. But in the model ten slow readers then left a near one 2 of 100 MB/s, since their bytes counted for longer than they earned.
- **Shrinking to the floor** for a measurement reopened the window with a burst. In the model that made 43 ms of queue at a base delay of 40, against 26 ms after shrinking to half.
- **Measuring distant readers too** let them speed up 2.3 times in a round trip, before any probe had seen the queue. They are left out.
- **Leaving each path to TCP** removed the bound on what one socket has on its way. Where a link sends probes first, nothing then bounds the far flights, which is probably why a thin link stalled in one run of two. The bound is back.
- **A rate over a fixed time** was only reasoned against. A window that is acknowledged all at once would earn a wider one without end, wherever a round lasts longer than that time.
- **Equal turns** cannot give equal paces, since the busiest topic is about 2.8 times the mean. The slowest group had 0.3 to 0.4 of the mean pace.
- **Turns by pace alone,** with weights of up to 16 and 64, gave it 0.45 and 0.55. But a reader of a quiet topic would then have waited for 64 rounds, and producers choose the records' times. Alternating needs no weights, and costs nobody over half.

## The finished window on nine brokers

**The question** was whether it meets the targets in three runs of the brief's load, with 200 replays for 60 s. The last four runs had the same brokers' machines. Two generators whose hosts took much of their processors were replaced before the last three, which are of 8ce3f498.
The mean pace is the replays' rate divided by the 3,280 MB/s that they ask for. Each p99 is that of the median second, before the replays and beside them.

| run | MB/s replayed | the slowest group's share of the mean pace | the median generator's ack p99, ms | the worst generator's | the worst second | leads moved |
|---|---|---|---|---|---|---|
| the target | 1,500 | 0.5 | 1.5 times | 1.5 times | 1 s | one spreading |
| before a reader kept its turns after an answer without its busy partition | 1,442 | 0.39 | 38, 61 | 62, 693 | 5.4 s | 0 |
| after that | 1,760 | 0.44 | 41, 45 | 140, 1,306 | 3.4 s | 2 |
| first | 1,919 | 0.34 | 36, 63 | 44, 809 | 3.6 s | 2 |
| second | 1,789 | 0.41 | 29, 79 | 53, 223 | 1.3 s | 0 |
| third | 1,908 | 0.43 | 44, 82 | 49, 212 | 1.0 s | 2 |

Every run acknowledged all 328 MB/s, shed nothing, and read every record back. Each pair of leads moved within 4 s of the replays' start, from a broker that still had three.

**The rate is met. The latency and the slowest pace are not.** In each run, the worst generator was the one whose host took most, which was 1.2 to 1.8 of its four cores. Its producers and tail consumers share a link with its 17 replays, and the latter fell up to 34 s behind.
A broker bounds only what waits in its own link, and each socket may always have four packets on their way. For 150 sockets with packets of 60 KB, that is 36 MB. One bound for all the sockets to a machine is the next thing to try, and was not built.

**Where the time goes** in the first of the three, in ms. The last three columns are the p99 of the median machine, of the one at 90%, and of the last.

| | p50 | p99 | median | 90% | last |
|---|---|---|---|---|---|
| the whole acknowledgement | 30 | 393 | 74 | 93 | 1,799 |
| unsent, in the producer | 3.4 | 116 | 22 | 28 | 1,514 |
| in the broker | 17 | 47 | 46 | 48 | 49 |
| of that, the shard's queue | 0.1 | 3.4 | 3.1 | 4.2 | 4.6 |
| of that, the commit | 13 | 37 | 30 | 44 | 45 |
| one disk's write | 2.1 | 15 | 15 | 19 | 20 |
| a bare round trip between brokers | 10 | 29 | 29 | 32 | 34 |
| a bare round trip from a generator | 6.9 | 39 | 24 | 36 | 186 |
| a fetch of history | 63 | 699 | 654 | 852 | 869 |

The least is half the linger, both bare round trips and one write. That is 22 ms at p50, and 54 at p99 with the slower round trip at its p99. So the median is 1.4 times the least, and p99 7.3 times, or 1.4 on the median generator. Those round trips include the replays' queues.
Of a broker's eight cores, 2.3 worked for Weir, 1.8 for the tunnels and the rest of the machine, 0.6 were taken by the host, and 3.0 were idle. It sent 373 MB/s, and its disk was busy for 23% of the time. The busiest tunnel's thread took 0.85 of a core, which is the limit that the replays meet.

## On one machine

The thin links of 20 MB/s pass as before. The median second's ack p99 was 0.07 to 0.08 s behind a deep queue and 0.04 behind a shallow one, against 0.06 and 0.03.
The test of 200 replays takes 9 to 10 s again, and its slowest replay had 0.39 to 0.46 of the mean in four runs. The consumer that is 70 ms away catches up after its pause. `half-replay` was not timed on a quiet machine.

The send window has as many named constants as it had. It lost the time after which bytes were overdue, and the allowance for a receiver without room. It gained the length of a measurement, and the most shares.

## What it meets

- **An upgrade.** Nothing that is stored or sent changes.
- **A seal, a move and compaction.** Their PUTs slow down during a measurement, as readers do. That took about 5% of the time on those machines.
- **A quota, a slow bucket and a transaction** meet the window as before.

## What is left

- The window grows by 10 ms in each base delay, so it takes many seconds to open where that is 100 ms.
- Where others leave under a fifth of a link, the queue does not quite drain during a measurement, and the base delay comes out too long.
- In the model, a distant consumer gets about three quarters of what it would with no window.

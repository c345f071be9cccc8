# Two producers' threads where two are enough

**Problem.** A leader of `peak` used three or four producers' threads, where two can carry the load. With two, the brokers took about 11.5 cores in place of 14.2, and the ack p99 was no worse.
Most of that is not in those threads. Each further one posts to every shard and is answered by every shard, and the shards' threads took 5.7 cores in place of 4.5.

Two rules brought the extra threads, and kept them.

- **A thread that was awake for 8 ms called in all the others.** That is for bursts. But a thread that is 75% busy needs 9 ms to make up for a wait of 3 ms for a processor.
- **Threads were given up only if their sum would fit in fewer.** Two took 1.45 cores and three took 1.75, so the sum of three never fitted in two.

So a run stayed with two threads only until its first hiccup.

## Trials

The machine, the runs and the cells are as in [one tick for a broker's fetches](one-tick-for-a-brokers-fetches.md), and all rows have that change. The variants applied to every kind of client thread.

| | `peak` | `production` | a jump to three times `peak`, for 6 s |
|---|---|---|---|
| unchanged | 11.9, 20.1, 14.1; 10.3, 18.9, 11.6 | 16.2, 25.1, 15.3; 15.4, 24.5, 15.1 | 48, 88, 18.6; 887, 896, 19.1 |
| with two or more in use, 48 ms call in the others | 10.7, 18.7, 11.6; 10.5, 19.1, 11.4 | | |
| and a thread is full at 90%, of which 20 points are its own overhead | 10.5, 18.9, 11.7; 10.3, 19.0, 11.1 | 15.1, 24.2, 15.0; 15.8, 25.0, 15.2 | 47, 482, 18.6; 36, 64, 18.6 |

The unchanged build had three threads in its first run of `peak`, and two in its second. All five runs that had the first change had two, nearly all the time.

**The last row is in, for the producers' threads only.** Its second half gains nothing in runs this short. It is there so that one busy quarter of a second does not bring a third thread for good.
In the jumps it left the consumers on two threads in place of four, and one run's end-to-end p99 was 482 ms. So the readers' threads keep their old limits.

A lone thread still calls in all the others after 8 ms, so a burst after a quiet spell is met as before. A burst that meets two or more waits up to 40 ms longer for the rest.

**Going by a thread's own processor clock** [had been suggested](a-leader-near-a-full-thread.md#what-is-left). It was not built, because the thread really runs while it makes up for a wait.

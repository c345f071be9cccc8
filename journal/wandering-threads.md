# Why the disk delays threads that never touch it

**Problem.** At full `peak` on a quiet EPYC, ack p99 is 12 to 17 ms with all files in memory, and over 30 with them on the disk. The generator's
own lag rises too, from 2 ms to 7, although fewer processors are busy. One machine of 32 processors holds all nine brokers, the bucket and the generator.

**What we found.** The time goes to waiting for a processor, not for the disk. From traces of a second or two, one of each, on a quiet host:

| | in memory | on the disk |
|---|---|---|
| a sender's, a producers' thread's and a node's wait for a processor: p99, ms | 1.5, 2.0, 1.1 | 4.8, 4.9, 2.9 |
| processors idle, on average | 4.4 | 6.1 |
| moves between processors a second: senders | 79 | 1,194 |
| producers' threads | 449 | 1,610 |

In memory the busy threads settle, and the light ones fill the gaps. With the disk they keep moving, and queue behind each other while other processors idle.
The bucket alone on the disk is enough to start it (24 and 39 ms, with lags of 4 and 8). A log's write, inode and flush together take about 2 ms.

**We did not find why the disk makes Linux move them.** This guest kernel has a policy of its own for packing threads onto processors (`sched_vcpu_pack`), and with
the disk more moves did end on the lowest few. We did not turn it off to see, so another machine may not behave like this.

## Tying them down

Each broker got three processors: one for its node and log, and one for each producers' thread. The sixteen senders got the five left over, and then shared with
the nodes and two producers' threads. All else stayed free. Five rounds in rotating order, of 8 s after 4, with every record checked:

| | ack p99, ms | end to end p99 | generator's lag p99 |
|---|---|---|---|
| free | 53, 51, 48, 45, 41 | 66, 63, 57, 54, 47 | 10, 9, 9, 9, 8 |
| brokers tied | 54*, 36, 34, 35, 31 | 59*, 38, 34, 35, 29 | 12*, 9, 9, 10, 9 |
| senders too | 31, 26, 31, 35, 25 | 41, 33, 40, 47, 32 | 5, 4, 5, 4, 4 |

The host took up to 1.3 cores in these, and 3.6 in the starred one. A round before them, when it took 5 to 6, overloaded all three.
On a quieter host we switched layouts every two seconds. Single seconds then gave 18 to 20 ms with senders tied too, against 31 to 47 free; the bucket
wrote directly in those, and kept to two processors. **No whole run met the target of 20.**

[Pinning lost before](the-produce-path.md), with the generator left free and a noisy host. It is still no default of `weir dev`: two clusters on one
machine would choose the same processors.

## What did not help

| guess | test | result |
|---|---|---|
| The bucket's fresh pages stall a processor | Direct writes from a reused buffer | 32, 32, 30 ms against 41, 37, 37 in one run, but 35, 51, 35, 33 against 40, 47, 39, 31 in others. Too little to give up cached objects for. A quiet profile had three stalls in 2 s |
| Flushes wait for a kernel worker on the one processor that takes the disk's interrupts | A trace; keeping every thread off that processor | The worker waits 0.25 ms at p99. No change |
| The logs' and the bucket's threads push the others about | Tying only those | 64, 42, 33, 31 against 40, 47, 39, 31 |
| Turns are too long | Turns of 0.1 or 0.5 ms for all; `SCHED_BATCH` | Nothing beyond a noisy host |
| Halted processors are passed over | How soon an idle one gets work, by how long it has idled; keeping all awake | Idle spells seldom last 0.4 ms. Keeping them awake gave 84 to 284 ms |
| Memory is simply busier, and Linux stops searching for idle processors | Four fifths of `peak`, in memory | As few moves as at full rate |
| Acknowledgements come in convoys | Waiting threads, by the millisecond | A steady queue, with no bursts |

Fresh log segments were not tested on their own.

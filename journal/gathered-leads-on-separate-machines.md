# Gathered leads on separate machines

**The question.** On one machine, all brokers share the processors and no link is a limit unless it is modelled. Do capacity and ack p99 hold from 9 to 27 brokers, and through the loss of a zone,
when each broker has its own processors and link? Gathering leads puts three times the bytes on a leader's link, so it could lose there what it gains on loopback.
A real power cut, which drops what was not fsynced, also needs machines.

**The smallest cluster that answers it** has one machine for each broker, and enough others that neither the generators' links nor the bucket's are the limit. The eighteen further brokers are held only for their own runs.

## Method

Each broker had a virtual machine of six cores, in one of three racks, with default settings and a log of 4 GB on its disk. Eight more machines ran `weir bench --part`, and four ran the bucket behind `weir bucket-gateway`.
The links were tunnels that use the machines' own cores and carry about 300 MB/s, with a round trip of 2 ms when idle. The builds were `63dcc17c` and `b988c235`, both without LTO or a profile, run in turn for 15 s after 10.
The hosts took between 0.3 and 1.8 cores from each broker on average, and p99 follows the machine that loses most. So the processor time says more than the latencies do.

## Results

Every run carried its rate, every record matched, and no producer was given an error. Each figure is one run.

| load | brokers | MB/s | ack p99, ms | the same at `b988c235` | brokers' cores | the same at `b988c235` |
|---|---|---|---|---|---|---|
| `even`, at four times its rate | 9 | 81 | 27, 66, 25 | 81, 47, 42 | 5.6, 6.3, 5.9 | 6.6, 7.1, 7.8 |
| | 27 | 243 | 76, 58 | 45, 42 | 19.3, 18.9 | 22.9, 22.6 |
| `peak` | 9 | 300 | 92, 1,228 | 636, 448 | 11.5, 11.1 | 11.1, 13.0 |
| | 27 | 300 | 235 | 188 | 22.3 | 27.3 |

- **Capacity holds.** A broker takes 0.66 cores among nine and 0.71 among 27, for the same share of the load.
- **p99 does not hold.** It doubles from 9 to 27 brokers, and there it was worse than `b988c235`'s in all three pairs. In the runs of `even` on 27, two brokers were reported for slow writes, and leads moved.
  We could not separate that from gathering, which puts three shards behind one slow machine.
- **Gathering gains little here.** At `peak` on nine, the links made the leads spread over all nine brokers, as they should. The run with 1,228 ms had two brokers that were found to limp, and the hosts took up to 1.9 cores from single brokers in it.
- At `peak` on 27, consumers of both builds were 8 s behind at p99. We did not find out why.

## A zone is lost, and then all power

Nine brokers carried half of `peak`. One rack was cut off silently and lost its power, which drops what was not fsynced. It was started again 17 s later. After 26 s more, all nine lost power at once and were started again.

| | `63dcc17c` | `b988c235` |
|---|---|---|
| the longest gap as the rack is lost | 0.64 s, and 1.9 s in the next second | 1.1 s |
| the longest gap in the ten seconds after its return | 0.38 s | 0.21 s, until the gaps of the next row |
| gaps that ended 27 to 30 s after the loss | up to 8.4 s | up to 6.9 s |
| the longest gap after the power cut, but for requests that timed out | 5.7 s | 7.2 s |
| MB/s acknowledged, of 150 | 150 | 143 |

All 85 million records that `63dcc17c` acknowledged were read back unaltered, once each, and `b988c235` passed the same check. Six requests waited out the generator's 30 s after the power cut.
The gaps of the third row are the same in both builds. Our guess is that the generator's connections to the silent machines were waiting for TCP's next retransmission when the leads returned there. We did not confirm it.
So the aim of no gap over 1 s on a zone's loss, and none over 300 ms on its return, is met on one machine and missed here.

# Long runs that failed

`scripts/endurance` [has since been passed](the-fleet-and-larger-clusters.md#a-long-run). These attempts led to [other verdicts on limping brokers](limping-brokers.md), [short logs](keeping-the-log-short.md) and
[giving memory back](replays-in-a-crowd.md).

These runs had nine brokers of 8 cores with logs of 16 GB, six machines for the bucket and eight for the load. The rate was half of `peak`, 150 MB/s, since trials at 0.6 and 0.75 were not steady.

**The first run** was of `22e4a8cd`. It failed before its first fault, and was stopped after 11 minutes. A broker that led three shards filled its link, was found to limp, and passed all three
to a neighbour, where the same happened. There were 84 such verdicts and 239 elections, and ack p99 reached 50 s. No client was given an error.

A second run, of 23 minutes, had those verdicts switched off (`tuning.tolerated_delay=1m`). It was of `f8347248`, with `8fda1a8b` and `304502f2` added. It kept records for 230 s, lost the bucket for 46 s,
and replayed with 40 groups. All 1.6 billion reads matched, and no client was given an error. A second's p99 is that of the worst of the eight generators.

| | first calm | rolling restart | bucket outage | after it | replay | last calm | |
|---|---|---|---|---|---|---|---|
| ack p99 of the median second, ms | 218 | 175 | 144 | 151 | 115 | 59 | met |
| ack p99 of the worst second, ms | 892 | 863 | 849 | 1,662 | 594 | 364 | |
| longest gap, ms | 1,102 | 627 | 542 | 1,920 | 636 | 437 | |
| unsealed, MB | 2,713 | 2,699 | 7,488 | 3,397 | 2,750 | 2,753 | met |
| mean memory of a broker, MB | 1,171 | 1,266 | 1,744 | 1,827 | 2,023 | 1,645 | **missed** |
| most memory of a broker, MB | 1,282 | 2,523 | 4,543 | 4,548 | 2,875 | 2,446 | |
| in the bucket, GB | 40 | 40 | 40 | 41 | 40 | 40 | |

- **The rolling restart did not finish.** Five brokers were in sync again in 4 to 16 s. The sixth took three and a half minutes, and the last three were not restarted. Its stand-in led two shards on a busy link.
  It never got through a range before that range was sealed and dropped, so it took a snapshot every 13 s. It caught up only around the outage, which stopped the sealing.
- **Memory ended at 1.4 times where it began.** It had stopped falling. On one machine, [most of what stays after a replay](replays-in-a-crowd.md) is the allocator's huge pages.
- **The replay** ran at 290 MB/s, and its slowest group kept 0.80 of its pace.
- End to end, p99 was 279 ms, but p99.9 was 21 s. We did not find out when or why.

The verdicts were then made more cautious, and tried again on the same machines, at `c45b4ef0`, briefly and with no faults. They no longer ran away. But one broker kept losing its lead and getting it back.

| share of `peak` | seconds | verdicts | elections | ack p99 of the median second, ms | of the worst |
|---|---|---|---|---|---|
| 0.5 | 200 | 4 | 10 | 107 to 121, by generator | 1,447 |
| 0.75 | 270 | 5 | 8 | 328 to 364 | 12,272 |

# What the oracles excused

A review found that the standing tolerances of the simulator and the chaos run had hidden real bugs. This is what is left of each.

| excuse | now |
|---|---|
| a duplicate across a hole | only in a partition that moved before cluster version 4, or for a batch that was unanswered during a flood of producers |
| retention that is early by a clock's skew | only by as much as two brokers' clocks have been ahead, or one that is compared with none |
| leaders that rest for 5 s | 10 s, which is longer than the planner's swing was, and 30 s with `--wild watch` |
| any trouble at the end | all must end within 60 s, and with `--wild watch` stay away for 20 s. Only those of a small disk, and of groups that fill a tiny log, may stay. |
| any alarm | no object, bucket, disk, clock or record is blamed, even for a moment, before a fault has struck one |
| 150 s without a commit | two of the group's own sessions, and a rebalance if it is classic: 80, 105 or 150 s |

Beside a lasting fault, groups must now commit in every partition, and a topic must be created, take writes and be deleted.
`scripts/seeds` has gained plans with clocks that keep jumping, links that stay cut, a broker without the bucket and commands that are minutes late.

**What it found.** False alarms: [records that seemed to be from the future](bugs/records-that-seemed-to-be-from-the-future.md), [a marker of a dead process](bugs/a-marker-of-a-dead-process.md),
[a deposed leader that called its disk old](bugs/a-deposed-leader-that-called-its-disk-old.md), and [a majority that had only moved](bugs/a-majority-that-had-only-moved.md).

**Checks that were wrong.**

- A lead that goes back to a broker when its quarantine ends is no unrest. The acts that forbid any move first wait for quarantines to end.
- A hasty planner follows the clients' load, and moves a lead every 10 to 25 s. The long plans use the default threshold.
- Seed 700494 of `--reshaping --rotting --lopsided` called a disk sound that had bad sectors, and had just lost a file. The log may stop there.

**Still excused.** A disk that has been harmed may be called old or damaged for the rest of the run, and after a disaster or spreading rot any disk may. A producer's order is not checked across a disaster.
`--wild ill,meanwhile` had stalled twice, probably at new shards that waited for a broker that was down. Since that was fixed it has passed 420 seeds, and `scripts/seeds` has it.

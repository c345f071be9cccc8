# A million partitions and users, and large groups

Up to cluster version 6, a cluster held 10,000 topics, and 200,000 partitions or users. With those caps raised, a cut of 111,000 partitions stalled its shard for up to 2 s,
the creation of topics fell to 240 a second, and a broker with 282,500 users was not back 17 s after a kill. A group of 4,000 took 34 s to form.

The figures here come from `scripts/counts`, in single runs on a shared machine. All but those of the last two sections are from commit 15a75168, where this was first built.

## Topics

Each change copied three maps of all topics. Each shard's leader then built, copied and encoded its whole assignment, only to take the difference.

- `imbl` has the persistent hash map that would fit, but its licence is not among ours.
- `immutable-chunkmap` alone would put string comparisons into every produce, and cannot say what differs between two copies. That was reasoned, not measured.
- A journal of changed topics would need every command to remember it.
- Chosen: pages of 64 ids, and 256 bins of names, behind `Arc`s. Two catalogs differ only where their pointers do, so no command can forget to say so.

Three things change an assignment without changing a topic: a move, a hole that gets archived, and a start that the ledger has not reached. Those topics are compared each time.
A debug build checks every small amendment against the two whole assignments, so the simulator does too.

b988c235 created 9,900 topics at 2,200 a second at first and about 1,000 at the end, with a probe's p99 of 211 ms, on a crowded machine. This build creates 100,000 at a flat 8,000, with a p99 of 10 ms.
Crowded alike, it gave 4,700 to 1,900. The maps and the amendments were not measured apart.

## Users

A change copied one of 256 bins with all its names, and each user had two tree nodes of nearly 1 KB. They are now in one persistent tree, ordered by hash, and the nodes hold pointers.
A million start in 3 s. We did not find the old build's slow start, and it did not recur. The check of the passwords' locks still opens them all after a change, in the background.

## Groups

A join walked all members, and the coordinator's queue charged 800 ns for each of them. So 4,000 members mostly waited for their own bills.
The group now keeps its totals, and only a request that did walk it pays. It forms in 0.6 to 1.3 s. A leave still walks the group.

A consumer group walked nothing, but a member among 4,000 that waited was told to ask every 2 s. That is now 0.8 s.
The rest of its 2.1 to 3.8 s is probably the usual heartbeat of 3 s, by which an early member learns that it must give partitions up.

## A cut

The first guess was that the ledger's copy and the leader's runs were all of it. But a lightly loaded broker runs its node and all its shards on one thread.
So the catalog's work on each seal of 111,000 extents held up acknowledgements too, on every broker.

| each change adds to those above | longest wait on 3 shards of 111,000, ms | on 9 shards, ms |
|---|---|---|
| none but the amendments | 134 | |
| runs are finished 2,048 in a turn, and freed by a job | 134 | |
| the ledger is copied by pages, and large commands are decoded and applied in jobs | 38 | 88 |
| large seals are encoded in a job, and the sealer rests 8 ms between steps | | 60 and 96 |

The target of 50 ms is missed on nine shards, and the last change's gain is within the noise. There three brokers lead three shards each, and the benchmark has all of them cut at the same moment.
A profile of three shards showed what is left: page faults, the walk that closes the spans, the sort of the runs' keys, and the walks of the traffic gauge and the producers' report, at 2 to 15 ms each.
A list of the partitions that a range has touched, and cuts that are out of step with each other, are the next things to try.
The second alone is unlikely to be enough: a single broker that cut three such shards together had a longest wait of 25 ms, in one run on reserved cores.

Cutting a range once it has 16,000 partitions would bound all of that by one rule. It was rejected on paper: keyed producers would cause a checkpoint every 80 ms.
The pages add one step to each batch's look-up of its partition. What that costs `peak` was not measured.

## The index

Three levels of up to 63 roots take 9 KB for a partition that is written in every range. That is 9 GB for a million, and the catalog may take 2 GB.
A smaller fanout only halves it, since the top level is never folded. So above 200,000 partitions a level is also folded at four million rows, however high it is.
By calculation, a million busy partitions then have about nine levels and at most 27 million rows after 90 days, or 1.2 GB. Tests search, audit and sweep an index of six levels, but no run has been that long.

## Limits that stay

A shard has 40,000 groups, and a cluster 1,024 shards. 10,000 users may have quotas of their own, and a default covers any number.
Only 10,000 deleted topics with 200,000 partitions can be brought back, because each deletion beyond that walks them all.

## What it met at cluster version 7

The work was built beside version 5, and brought over after version 6's fixes. Five things applied without a conflict, or nearly, and were wrong.

| what it meets | what would have happened | now |
|---|---|---|
| a revival of the catalog | Amendments outlined topics without their epochs' shifts, so leader epochs fell. | Whole assignments and amendments share one function. |
| the upgrade | The short cut for amendments that add only topics skipped the step that reserves room for deleted topics' offsets. | That step comes first. |
| a mixed cluster | The seed of decoy users comes from the first user, and the new tree has another order. Old and new replicas would have stored different seeds. | The first user is still the lowest name of the lowest bin. |
| a revival beside a large command | A committed entry that waited for its job would have counted as uncertain. | The revival waits for the job. This has no test of its own. |
| a large change of a client's | Its commit was not written down, and a large seal that found no room was dropped. | Both sizes take one path once they are decoded. |

Version 7 had also added walks and copies. Each creation went through all deleted topics twice, and each deletion copied the names that are held back and the ends that are awaited.
Each new input of a transactional group copied every shard's list. These are now persistent maps, and deleted topics have an index by name. None of that was measured by itself.
Three things still grow: a new input walks its shard's list, a group's setting copies up to 10,000 others, and a deletion beyond the 10,000 that are kept walks those.

We left out the rule that a new segment of the archive puts off the look for a restore. It would also put off the look that a peer's word asks for.

## Figures at cluster version 7

These are single runs of a release build without LTO, with all data in memory. Other work kept the load of the 32 cores between 70 and 385, so they do not settle any target of latency.

| row | brokers | load | figure | measured | target |
|---|---|---|---|---|---|
| 100,000 topics | 3 | 90 | created a second, by tenths | 3,757 to 4,940 | 1,000, met |
| 1,000,000 users | 1 | 109 | start after a kill | 5.3 and 7.1 s | 10 s, met |
| | | | restore from the bucket | 21 s | |
| | | | memory | 3.6 GB | |
| 4,000 members | 3 | 79 | a classic group forms | 1.0 s | 5 s, met |
| | | | a consumer group forms | 4.3 s | 5 s, met |
| 1,000,000 partitions on 9 shards | 3 | 202 | probe's longest wait | 853 ms | 50 ms, missed |
| | 5 | 316 | probe's longest wait | 894 ms | 50 ms, missed |
| 200 members on 9 shards | 100 | 385 | | no result within 60 s | not shown |

In the runs of partitions even the median wait was 17 and 32 ms. Both were stopped before their records had been read back, one for time and one for memory.
Commit 15a75168 had 37 to 48 ms on nine brokers. That row and the hundred brokers must be run again on a quiet machine.
A third run, with a `log.capacity` of 1.2 GB, was refused: a million partitions need a million rows in the producers' tables, whose limit follows the log.

## The limit of partitions, at cluster version 8

This is one run of a release build, with all data in memory, three brokers, nine shards and the default `memory`. Other work kept the load of the 32 cores between 50 and 100.
The command was `scripts/counts partitions --scale 1.499 --brokers 3 --shards 9 --set log.capacity=64GB --no-faults`.

| figure | measured |
|---|---|
| partitions | 1,499,064 |
| their creation | 1.9 s |
| three records to each, at 150,000 a second | 30 s |
| the probe's wait meanwhile: median, p99 and longest | 1.9, 21.6 and 456 ms |
| reading all 4,497,000 back, each right | 91 s |
| new terms | none |
| a broker's peak memory | 4.5 GB |

The target of 50 ms for the longest wait is still missed. No broker was killed, nothing was restored, and a hundred brokers were not run again.

# Copying another cluster at its own offsets

## The problem

A trial of the MirrorMaker route made a lagging group read 60,653 of its 100,000 records again, dropped four of seven ACLs, and left an exactly-once Streams application's counts wrong for good.
All three follow from offsets that change. So the copy must have the source's offsets, and with them its gaps: markers, aborted records, compacted records and a trimmed beginning.
Everything in Weir but a compacted prefix assumed that offsets are dense.

## How a gap is stored

Only the last of these was built.

| option | for | against |
|---|---|---|
| A command in the log that moves a partition's end | It is small. | The tail, read-backs, extents, the audit and the check of fetches would each need a rule for gaps. A reader needs a marker to reach the end anyway. |
| A hole in the catalog | Readers cross those already. | A transactional topic has a gap at every commit. |
| A control batch for every gap, and dense batches between | No format changes but the header's. | A compacted topic would have a marker for nearly every record, and kafka-go hands markers to the application. |
| **A batch that spans the gap before its records** | Batches still follow one another without a break. Every client reads such batches from a compacted Kafka. | A batch next to a gap is unpacked and compressed again. |

A gap with no record after it yet is a control batch that spans it. The source nearly always has a marker at that offset too.
The change to the broker was one field in a stripped header, two varints in an entry's row, and the columns that packed extents already had for compaction. The fetch path did not change.

## Wide gaps

A source may begin at offset 10¹¹, and a disaster's hole is wide enough only while no partition has more than 2³² unsealed offsets.
The shard's allowance summed all partitions, so a hundred such partitions would have needed 2,300 seals, and would have stopped other producers meanwhile.
The hole needs the bound only for each partition. So a range is charged for the partition that has run furthest in it.
Fifty partitions reached offset 2.6 × 10¹⁰ in 42 s, which is about 5 s for each seal. A start in the catalog would be instant, but would be a second mechanism, with its own rules for restores and leader epochs.
The price is that a Weir that was restored from a copy cannot be a source, since its offsets begin above 2⁵².

## No state in the link

A stored "stopped" flag or a stored leader epoch would need a place, a right and a rule for two links. The link instead compares the record at Weir's last offset with the source's, at every start, error and change of leader.
That finds a source that was truncated and has grown again. Markers are compared by their times. It misses a source that has the very same record at that offset again, or an aborted or compacted one.

A lower offset at the source is either a rewind, or a group that has moved to Weir. Nothing stored tells which, since the commit's metadata must be the source's: Streams keeps its time there.
The link lowers an offset only if it saw the fall or the group is reading at the source, and otherwise says that the group is ahead.

## What a second reader found

| fault | cure |
|---|---|
| A group that was rewound or deleted at the source while no link ran kept its offset on Weir, and skipped records. | The promotion refuses. |
| A promotion succeeded with a note though a topic was not linked, and called a namesake that was never linked "open already". Streams would have begun with an empty changelog. | It refuses. |
| Weir's retention goes by record and Kafka's by segment, so a lagging group could be out of range only on Weir, and then go to the end. | It refuses. |
| A transactional partition nearly always ends with a marker, and any two markers counted as the same. So a truncation went unseen. | A gap's marker had the source's time already, and that is now compared. |
| When a copy was deleted and made anew under a running link, its idle partitions still counted as copied. | A lane keeps the id of Weir's topic. |
| ACLs and quotas outlived their end at the source. | A link follows what it sees change, and the promotion refuses over any other allowance. |
| A tombstone that the source drops while no link runs is missed. | The promotion compares the keys of both partitions, and refuses. A running link [stops before the gap](bugs/a-tombstone-that-a-link-missed.md). |

A link could stop at a gap of compaction that is older than `delete.retention.ms`, but it would then stop whenever it is restarted during a first copy. That needs the time of linking, for which the setting has no room.
Records' times are also their producers' to choose. Comparing keys needs no clock and no state, but it reads both partitions whole, so a running link does it only where it must. Its speed has not been measured.
Always lowering a group to the source's offset would need no flag, but a group that reads the copy on Weir and is down for a moment would then repeat records.
Making Weir's ACLs equal to the source's would take away those that the operator gave. So both ask the operator.
A team may shut its producers out of the source with ACLs, and a link copies that. So a link that has no linked topic left stops copying rights.

## What it meets

| feature | what happens |
|---|---|
| a seal, a move, failover | Nothing special: the offsets are in the batch's header. |
| a trim, a revival | Cutting a batch went by the count of records, and now goes by offset. |
| a restore | The partition has a hole, so the link stops. A promotion that was not archived is undone, and can be forced. |
| compaction | It reads such batches already. A gap's marker names no producer, so it ends no transaction. |
| regrouping, a purge | 36 transactional topics were copied and regrouped, and one was purged. Ten were then compared after a restart, and `weir verify` passed. |
| undeletion | The setting goes with the topic. |
| a quota | The link is a producer like any other, and is heavy by the usual rule. |
| a slow bucket | At a steady 2 s, 300 partitions were copied, surveyed and promoted. The promotion is in force before it is archived, and a note says so. It takes 9 s, since the bucket is given 8 s, and it opens 64 topics at a time. |
| many topics | A debug build copied 1,500 topics of one record and 1,000 groups in 5 s, and promoted them in 5.2 s, of which 2 s are the source's standstill. |
| an upgrade | The setting and the operation ClusterAction need cluster version 7. |

## Wrong guesses

- The `jks` crate brought a second ASN.1 library and a second `syn`. The format takes 50 lines.
- The first status asked each leader once, and showed a third of the partitions as unknown just after a restart. It now asks again for 10 s.
- The first promotion failed over a slow bucket although it was in force, and its repeat then said that there was nothing to do.
- Two links that copy the same partitions mostly refuse each other's batches. They are safe, and no faster than one.

## Speed

`scripts/link-figures` copies 2 GB of 1,000-byte records in 12 partitions, from one Kafka broker to three of Weir. Each copier has the same two cores.
MirrorMaker has four tasks and batches of 500 kB. All ran on one crowded 32-core machine, with files in memory.

| copier | MB/s | MB for each second of a processor |
|---|---|---|
| `weir link` | 238, 242, 266 | 840, 861, 869 |
| MirrorMaker 2 | 141, 145, 116 | 80, 90, 88 |

The target was twice MirrorMaker's rate. The ratio of the medians was 1.7 there, though the link takes a tenth of the processor time.
The link kept only 0.3 of its two cores busy, and waited for the brokers. Later, at a load average of 160 to 190, it copied 128 to 177 MB/s whether it had 2, 4 or 12 threads, and the brokers took 40 to 55 ms to replicate.
So this measures the machine more than the link.

The same link then copied 3 GB on a quiet 32-core machine, with files in memory, in turn with MirrorMaker.

| copier | MB/s | MB for each second of a processor |
|---|---|---|
| `weir link`, with its default of 4 threads | 741, 1,047, 963 | 716, 755, 729 |
| `weir link --threads=12` | 1,155, 1,224, 1,306 | 677, 663, 726 |
| MirrorMaker 2 | 275, 313, 307 | 138, 158, 154 |

The ratio of the medians is 3.1, and that of the link's worst run to MirrorMaker's best is 2.4. So the target is met, with no change to the link.
With 4 threads it keeps 1.3 of its two cores busy, and with 12 it keeps 1.8. A lane has one request at a time at each broker, which is the likely wait. Each of the link's runs lasts only 2 to 4 s.

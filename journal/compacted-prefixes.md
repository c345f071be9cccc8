# Compacting a tiered partition: a prefix with revisions

A compacted topic kept everything. A table of 100,000 keys was restored from 15 million records, and no value could be erased.
Sealed objects are shared by many partitions and never change, so Kafka's way, which rewrites segments in place, was not open.
`archive/compaction/mod.rs` says what was built. This entry says why. Unless a number is given, an option was only reasoned about.

## The choices

| question | chosen | instead of | why |
|---|---|---|---|
| Where do compacted records go? | A prefix for each partition, with its own objects | New extents in the tiered index | Every index object above them would have to be rewritten. With a prefix, the sweep only sees a later start. |
| Where does a prefix end? | Where an extent ends | At any batch | An extent that lay across the end would keep erased values, and every search and the audit would need a case for it. |
| Who compacts? | Any broker, by rendezvous hashing | The shard's leader, or leases from the catalog | Leads are gathered on the few brokers that acknowledge. A check of the revision makes a lease needless. |
| How are old revisions found? | By listing `prefixes/` | A list in the catalog | The listing is needed for orphans anyway, and one rule then covers both. It costs a LIST a minute, and one more for each 1,000 objects. |
| Which partitions share an object? | Small ones of one topic, always rewritten together | Any, with erasure by copying | An object is then wholly alive or wholly dead. |
| Are recent batches held back for the retry window? | No | Ten minutes' delay | An idle shard's window never moves. Only a restore from a copy needs those batches, and they stay for `backup.window`. |
| When does a tombstone's time begin? | Once its prefix is recorded | When the round proposes it | The model loses a deletion if a worker pauses between taking the time and proposing. |

Each round rewrites the whole prefix, as Kafka's cleaner does. Levels would write less for a very large table with a short `max.compaction.lag.ms`, and were not built.

## What it meets

Compaction was first built on an earlier erasure, and then brought onto cluster version 7. These are the crossings, and what each needed.

| it meets | what was decided |
|---|---|
| the check of fetches | To allow any gap below the prefix's end would let a dropped read pass for one. So each piece of a prefix comes with the gap before it, and the check follows those. |
| erasure by revisions | It takes the end of the prefix for the partition's start. Nothing else was needed. |
| an endpoint that leads to another store | To read a prefix back proves nothing then. It is also looked for after the next segment of the archive, as a fold is. |
| a restore from a copy | Prefixes go back first, since that makes older extents needed again. One from an earlier era counts only below the first hole that its era lacked. |
| a revival of the catalog | No compaction is repeated, and none is made until `weir resume`. The lost commands may have turned it off. |
| the hold on transactions and trims | It does not hold compaction, as it does not hold retention. A group that is taken back still gets each key's latest value, like any consumer that lags. And a hold that nobody ends would break every deadline for erasure. |
| a topic that is created again | Nothing was needed: a prefix begins at the partition's start, and passes over holes. |
| a steady 2 s bucket | See the next section. |
| an upgrade | Version 6 promised to keep every record, so its topics [opt in](cleaning-records.md#opting-in). |

## A slow bucket and short-lived brokers

A round keeps nothing when its broker stops, and the first round over a long backlog was bounded only by its number of keys.
The test has 1,200 small ranges, 2 s for every request, and a restart each minute. To read them once takes longer than that, so one unbounded round can never end.

A survey now ends after 10 s, once it has read as much as the old prefix holds. So a round takes about as long as two passes over the table, and the rewriting at most doubles the work.
Each lookup also read the whole way down the index again, so compaction now remembers 64 pages. With an index of fanout 16, the test compacts 71 ranges in 30 minutes without those pages, and all 1,200 with them.
At the usual fanout of 64 it passes without them, and fails without the bound on a survey. A table that takes longer to rewrite than its broker lives is still never compacted.

The listing of `prefixes/` began at its first key under each new leader. It now begins at a random prefix, once there is more than a page.

## Wrong guesses

- **"An object lives as long as the partition in its key names it."** A restore from a copy takes partitions back one by one, and a damaged neighbour cannot move. Either would have lost data. An object now lives while any partition of its block names it.
- **"Rewriting the neighbours in the same round is enough."** A neighbour that could not be read just then kept the old object, and the others' erased values, for good. Each prefix now knows how many shared its object, and is due when fewer do.
- **"The shard's end is good enough for a response."** A round can finish between the shard's answer and the read from the bucket. A reader that stopped at that end would lack the keys that were written after it.
- **"The check of coverage would notice a skipped extent."** It compares the output with what the filter saw. A planted bug that skipped the old prefix passed it, and failed 24 of 24 seeds. The filter's input is now checked for gaps too.
- **"A missing object means damage, unless my catalog has moved on."** A broker whose catalog lagged raised that false alarm in 6 of 300 seeds. It now asks a current catalog first, as maintenance does.

The oracle was wrong twice. It took a write that arrived after its last read for an erased value. And it demanded that tombstones expire on time while clocks stayed a day or a year wrong, which retention does not promise either.

## Tombstones have ages, and no dates

At first a second command gave new tombstones the time of day. Dates from fast clocks then needed a stopwatch, and dates from clocks that went back needed a mark for "unknown".
A partition's first tombstones still went early if slow clocks had dated them, and a reader could keep a deleted key. That would have been a third patch.

| option | why, or why not |
|---|---|
| Compare the date with the bucket's clock | That clock can be wrong too, and a local bucket has the broker's. |
| Use only a stopwatch, and store nothing | A tombstone that lasts 30 days would never go from a cluster that is restarted weekly. |
| Use the shard's uptime | The compacting broker need not hold the shard, and a partition can move to another. |
| **Store ages, and add a stopwatch's time at each revision** | It was chosen. It removes the second command and both patches. |

It costs a command an hour for each idle job that has tombstones, and saves one for each round that has new ones. Each time that a job's broker changes or restarts, up to an hour goes uncounted.
That alone kept an idle partition's tombstones for ever if its broker never ran for an hour. So the ages are also stored five minutes after a start, and whenever the uptime has doubled.

## The rest after a fruitless try

A chaos run on a crowded machine saw no round for 85 s, and no alarm. The round before had taken over 30 s.
Starvation was the first guess, since compaction has the lowest priority. But a table was read in about 1 s throughout the stall. In six traced runs, rounds took 10 to 17 s only while reads were as slow, and under 2.5 s once reads took 1 s.
In five of those runs the job moved during a fault, and one broker's try recorded nothing. Such a try rested silently for four times as long as it had taken, waits included. That fits the stall, though no log of it proves so, and a test in simulated time reproduces it.

| option | why, or why not |
|---|---|
| Count a rival's round as progress | A try that waits out an outage and then fails would still rest for long. |
| Count only the time spent working | Requests to the bucket are a cost too, and they are waits. |
| **Start with a rest of one turn, and at most double it** | It was chosen. A job that keeps failing still rests for four fifths of the time. |

## Can the checks fail?

The model has 4.0 million states with three records and three attempts. The test uses two smaller bounds. It loses the latest value without any one of its five rules.

For the crossings above, ten rules were turned off one at a time, and a test of the archive failed for each.
The first test of revisions of an index passed without its rule, since an earlier revision always has enough. It now needs a later one.

Before the port to version 7, each planted bug was run against 24 seeds of `--reshaping --wild compaction`, and against the archive's tests.

| bug | seeds that fail | a test of the archive fails |
|---|---|---|
| any revision is recorded | 1 | no |
| changed settings are ignored | 0 | yes |
| objects are deleted before they are recorded | 14 | yes |
| the backup window is ignored | 0 | not at first; a test was added |
| the old prefix is skipped | 24 | yes |
| tombstones are dated too early | 14 | yes |
| neighbours stay in the old object | 3 | yes |
| aborted records are kept | 24 | no |
| records that were just compacted are said to have no aborts | 5 | yes |
| a restore keeps a prefix that the copy lacks | 0 | yes |

## Many small tables

Before the port to version 7, three brokers compacted 2,000 topics of 10 partitions within 16 s of the last write, with a seal every 5 s and a look every 2 s, on a crowded machine and the local bucket.
They took 6,470, 6,800 and 6,730 partitions, and made one PUT for each topic. They made 2.7 GETs for each partition, since neighbouring extents are not yet read together.

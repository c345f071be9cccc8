# Rewriting history by topic

**Problem.** History stayed cut by range for ever. At 1 GB/s on 2,500 topics and nine shards, a topic has 107 kB in each range of 256 MiB.
So its replay cost a GET for each 107 kB, and to erase it copied 332 bytes for each of its own. To delete it read the whole index.
[Replay in place](replay-at-a-companys-size.md) takes 6,500 GETs a second for 700 MB/s, and S3 promises 5,500 for a prefix.

The cure is called *regrouping*, and `archive/regrouping.rs` says how it works. Its unit is one index object of the lowest level: 64 ranges, which are 17 GB and fill in 155 s.

## What was decided

The options that lost were reasoned about, and not built.

| question | chosen | the others |
|---|---|---|
| How is it recorded? | As a step of erasure, with one more field. The copying of an extent, the revision of the index, the horizon's protection and `weir verify` then serve both. | A command of its own needs all of those again. |
| How does a step of minutes survive a restart? | The index has each extent's size and checksum, so an object's last byte is known before a record is read. Its key has a checksum of that, and the next try asks the bucket what is there. | Steps of 512 MB would each write the index again, which is 34 times as much of it. A list of progress in the catalog is more state to restore. |
| When is an unnamed new object an orphan? | Once one number for each shard has passed its range. | Tied to the step's number, every step of erasure would throw the copying away. |
| Which way does it go? | From old to new, which needs only that number. After an upgrade the newest history therefore waits longest. | From new to old needs a set of spans, and one that may not be rounded. |
| What does a copy that lags restore from? | An earlier revision of the index object, which stays for `backup.window` anyway. Of all the revisions, it takes the one that lacks the fewest offsets. | The first design kept the old root in the catalog. To record a step only a window after its objects were written would leave two hours of plans waiting. |
| Who does it? | Shards are dealt out in turn. | Compaction's rendezvous hash would leave about three of nine brokers without a shard. |
| How does a sweep know that an object is one topic's? | Its page says so. | The key cannot say it for a large topic's objects, which are not rewritten. |
| How fast? | So as to clear the backlog in 200 s. | A fixed rate is a burst for a small cluster, and too slow for a large one. |

With compaction it shares the thread pool, the connections, the pause while sealing is behind, and the proof that objects lie beside the archive. Compaction changes records, so it cannot share the copying.

## What it came to

`cargo run --release -p weir-bucket --example regrouped_history RANGES TOPICS PARTITIONS` builds one shard's history in memory, with the real fanout and records of 100 bytes.
Depth and width are built apart, since both at once would be billions of extents. Each was run once, and ends with an audit of every record.

| | wide: 128 ranges, 2,500 topics of 4 partitions | deep: 873,707 ranges, 6 topics |
|---|---|---|
| index that a purge reads, against the topic's own, as sealed | 2,479 | 8.3 |
| the same, regrouped | 1.00 | 1.31 |
| bytes that erasure writes for each of the topic's, as sealed | 846 | 14 |
| the same, regrouped | 0 | under 0.05 |
| GETs and PUTs of a step, without its looks | 13,761 and 2,500 | 66 and 7 |
| index that a step writes | 11 MB | 46 kB |

The deep one has as many ranges as 90 days of `peak`, and all three levels. At 1 GB/s a shard has 3.7 times as many, which only adds roots.
Records this small make the index most of what erasure writes as sealed. With real ones that is about 80, by arithmetic.

These are from a quiet machine of 32 cores, in three runs that alternate. Every record was checked.

| `scripts/figures` | ack p99, ms | brokers' cores | largest broker, MB |
|---|---|---|---|
| `peak-not-regrouping` | 62.2, 21.1, 28.8 | 19.3, 17.9, 17.4 | 611, 602, 600 |
| `peak-regrouping` | 24.7, 32.7, 29.9 | 18.1, 18.2, 18.3 | 833, 822, 826 |

Both cut ranges at 4 MiB, so that a fold comes within the run. That and the bucket fill the machine, and the host kept it waiting for 8 to 70 s in each run.
So the p99 decides little: the medians are 28.8 and 29.9, and the runs differ by far more. Leaving out the first run, regrouping 300 MB/s takes about 0.6 cores. It kept up, reading 4.0 GB while 4.4 were sealed.

| over a slow bucket | in place, on a busy machine and earlier | regrouped |
|---|---|---|
| `scripts/replay topics:tail`, MB/s | 460, 487 | 1,115, 1,175, 1,044 |
| there, cores for each GB/s | 5.8 | 2.2, 2.6, 2.3 |
| `scripts/replay partition:steady`, MB/s over 30 s | 3.8 | 7.05, in one run on a busy machine |

The regrouped runs had `--regrouping ahead`, and the first `--seconds 55`. It reached 2,150 to 2,300 MB/s in its best second, and then ran out of history, which the means include.
It has 200 topics with the extents of 2,500. The quiet partition got only 6 MB in its first 15 s, in which it reads the index and widens its window.

## What it adds

This is arithmetic on the wide run, for 1 GB/s of stored bytes. S3's list prices are $5 for a million PUTs, $0.40 for a million GETs, and $0.021 for a GB and month. There are 151,000 steps a month.

| | for each step | a month |
|---|---|---|
| bytes downloaded, and uploaded | 17 GB | 2.6 PB, which is free within a region |
| GETs, with the looks | 16,300 | $990 |
| PUTs | 2,500 | $1,890 |
| originals, during `backup.window` | | $170 |
| originals, until the search for orphans comes by | | $700 to $2,900 |
| **all of it** | | **$3,800 to $6,000** |
| for comparison, 90 days of storage | | $163,000 |

That leaves out charges by the byte. Replication to another region, at $0.02 a GB, would add $52,000.

The first design guessed 2,176 GETs, with slices of 512 MB. That is all the memory that it has, and six slices at once are needed to hide a slow bucket.
The bucket has 1.1 billion objects at 90 days, with or without it, so a search for orphans takes one to three days.

The best in place is 18,700 GETs a second for 2 GB/s of replay, or $19,400 a month if that never stops. Regrouped, the replay above took at most one GET for 500 kB, which is $4,100.
So requests alone pay for it from 0.5 to 0.8 GB/s of steady replay. Below that it buys speed and cheap deletion.

## The model, the simulator and the planted bugs

`models/src/regrouping.rs` now has the horizon, a copy that lacks whatever is younger than that, keys that tries share, and a sweep that is recorded late. It was extended after the code was written, and changed nothing in it.
With seven rules, 193,655 states lose no record and keep no erased one. Each rule was then left out.

| rule | without it |
|---|---|
| A step is recorded only on top of the one that it was made from. | A late step brings erased records back. |
| A worker reads only what is archived. | It builds on a step that a revival takes back. |
| Deletion goes by the horizon. | A copy has neither the old objects nor the new. |
| An object that may yet be recorded stays. | It is deleted, and then recorded. |
| If a sweep has been into the root, the new objects get a pass of erasure. | They keep records that expired while they were copied. |
| So they do if a sweep that began earlier is recorded later. | The same. |
| A restore that lacks a new object takes an earlier index. | It gives up records that the copy has. |

The first model had the whole root swept again. The real search for orphans already takes an object in which all is swept, so only erasure needs telling.

Every simulated broker regroups, from two topics on, and one of them takes every shard for its own. A run ends only when regrouping has caught up.
With `--backed-up`, a copy that lacks half of the newest regrouped objects must restore with nothing missing, and pass an audit.

Nine bugs are planted in `scripts/plant.toml`, and each was caught.

| the bug | what caught it |
|---|---|
| New objects count as orphans before they are recorded. | the simulator |
| The lists of aborts are left behind. | the simulator |
| The objects that are left alone drop out of the index. | the simulator |
| A sweep reads only some of a topic's pages. | the simulator |
| A restore does not go back. | the simulator |
| No erasure follows an earlier sweep. | the archive's tests; a short run of the simulator did not |
| No erasure follows a late sweep. | the archive's tests; the simulator was not tried |
| A sweep takes a shared object for one topic's. | likewise |
| A resumed verification checks records twice. | likewise |

## What it meets

| it meets | what was decided |
|---|---|
| a fold, or a step of erasure | The step is refused, and planned again. Its objects are found, so only the index is written anew. |
| compaction | Compacted topics are not a reason to regroup. Whatever is not swept is copied, so a restore can still go back to an earlier prefix. |
| undeletion | A deleted topic has its starts until it is purged, and is copied like any other. |
| a move | A shard regroups only what it has sealed. |
| a transaction | A list of aborts moves with its extent. |
| a revival | A step is made from an archived catalog. |
| a restore | It waits for `weir resume`. Regrouped ranges unfold into one root. The recall of producers counts them by their extents' sizes. |
| `weir verify` | One that is resumed passes over the extents that it checked before they were regrouped. |
| an upgrade | Nothing happens at version 6. Afterwards, older history is regrouped where it lies, under any level. |

## What a second look found

No way to lose a record was found. Two ways to keep an erased one were, and both came from sparing objects that a step might yet record.

| what happened | why | the cure |
|---|---|---|
| After a restore from a copy, an idle shard kept trimmed and purged records for good. | An earlier generation's objects also waited for regrouping to pass, which takes 64 more ranges. | They are orphans, like all else of that generation. The wait had saved nothing: they were deleted in the end all the same. |
| With 1,000 topics, a steady 2 s, no backup window and a trim every 5 s, no step was recorded in 30 minutes. A purged topic's copy stayed. | Each try looked for all its objects again, for a minute, and erasure always won. | A try looks only for what no earlier one has found. |

A counting allocator put a step of 640,000 extents at 355 MB at most, which is 31 times its index object and the same as its fold. Each level above adds about 56 MB.
So the target's step fits a default broker. But a step that did not fit would end its broker again after every restart, so one that needs over a quarter of `memory` is now passed over.
Six slices of a 16 MiB object were also twelve times the share of the smallest broker, whose objects are now smaller.

## Regrouping starved erasure

We had thought that only erasure could hold regrouping up. But the quicker step wins, and one of regrouping that passes over an index object writes nothing.
In a simulated run, 116 steps were recorded while a pass of erasure stood still, so erased records stayed beyond their time.

| option | verdict |
|---|---|
| Regrouping waits until no pass is due. | Steady trims, or one damaged object, keep a pass due for ever. A purged topic's unrecorded copies would then stay. |
| Steps conflict only on the same root. | Both often work under one root, and the search for orphans relies on the one number. |
| During a pass, regrouping waits for a step of erasure between any two of its own. | Chosen. It stores nothing, and holds with two workers. Erasure makes a step at most twice, however long the backlog is, and now tries again at once. |

## Still weak

- **A long pass of erasure holds its shard's regrouping up.** Regrouping gets at most every other step, and must still win the race for it. Before that rule, it won 3 of 27 steps in the worst of six trials with 60 topics.
- **A pass that meets a backlog can take twice as long,** since each step that regrouping wins wastes one of erasure's.
- **A restore took the old objects or the new, and did not mix them.** [It now does](bugs/a-copy-with-some-of-each.md).
- **A shard has one worker.** It copies at most 250 MB/s by default, and by arithmetic about 130 at a steady 2 s. A step of 17 GB was never run.
- **A wide step computes for seconds,** 5.5 in the wide run on a busy machine with a debug build.
- **One topic's many quiet partitions are not regrouped,** if the topic has objects of its own.
- **Beyond 4,096 topics in a shard, the smallest go on sharing,** in objects of 2 MiB.
- **A partition's 64 extents stay 64 rows.** To join them would cut the index about thirtyfold, but unpacks and packs every byte.

## The rules in full

A small topic has a little in every range. So its replay would take a GET for each range, and to erase it would copy all its neighbours.
From cluster version 7 the brokers therefore rewrite every 64 ranges of a shard, and give each of the 4,096 largest topics objects of its own. That includes history from before the upgrade.
They do so only where at least 32 topics share objects, are not compacted, and have a day left to live.
A broker also passes over ranges whose index would take more than a quarter of its `memory`. By default that is about 40,000 busy partitions on one shard.

Each byte is then downloaded and uploaded once more, and is stored twice for `backup.window` and one search for orphans. [The journal](rewriting-history-by-topic.md#what-it-adds) has the cost in dollars.
A broker copies as fast as would clear its backlog in 200 s, within `regrouping.bandwidth`, and waits while sealing is behind. `weir_regrouping_behind_bytes` shows that backlog.
If one of the 64 ranges has a damaged or missing shared object, the status names it once, and they all stay as they are.
Erasure goes first, and can hold regrouping up. Records that are released after they were copied leave that copy only once regrouping has passed their ranges.

Expiry frees a regrouped object whole if its records span less than `backup.window`. Otherwise erasure may copy its newer part as the start passes through it.

Every 64 ranges take a PUT and about six GETs for each topic.

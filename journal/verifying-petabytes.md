# Verifying a bucket of petabytes

**The problem.** `weir verify` read every byte, four GETs at a time, on one core, and began again if it was stopped. By the rate below that is over
100 days at 2.3 PB, and the restore runbook put it before `resume`.

## How to know that an object exists

Ninety days of the example are 8.7 million ranges, and at most 510 million objects, by the guide's count of PUTs. None of these was built but the last.

| option | requests | why not |
|---|---|---|
| a HEAD for each object | 510 million | $200, and 28 hours at 5,000 a second |
| a LIST for each range's upload | 8.7 million | $44, and nearly three hours at 256 at once and 300 ms |
| the search for orphans, which lists everything | 510,000 | It goes 16 directories at a time, in one sequence, for [about a day](searching-for-orphans.md#its-pace). And it finds what is listed and not named, which is the wrong way round. |
| listing beside each index object of level 1 | 2.2 million | Its 64 ranges have about 200 keys in each directory, so four fifths of each page are waste. |
| **listing beside each one of level 2** | 545,000 | |

So a *piece* of work is one index object of level 2, which is 4,096 ranges, or a root that is not yet folded so far. There are about 2,100 of the former. A worker walks
its piece in the order of the log, and keeps the latest page of each directory. Workers share nothing but a queue and the totals, so they run on every core.

## What progress is

A position in the index would not do, because a running cluster folds and sweeps it. Progress is the spans of each shard's log that were found sound, and the
offsets that those held. Neighbours join, so it stays near one entry for each shard and partition.

A span with a problem is simply not saved. That spared a format for problems, and gave something that we had not asked for: put an object
back, run the same command, and it looks only at those 64 ranges.

It stops at the first request that fails after its retries, and at 20,000 problems. Before, an outage cost ten seconds for each object, for ever.
If a newer catalog excuses all those problems, retention has overtaken the check, and it goes on by itself.

## Two ways in which it passed what it had not read

A review found both.

- **Late records.** The index has each extent's first time and its newest. `--until` passed over a whole index object whose first time was too late, though vans
  that upload late put older records below it. No span of time would have had those. Now only extents of records are passed over, so `--until` reads all the later index.
- **A copy of the bucket** has the same cluster id and keys, so the original's progress file vouched for it. The file now names its bucket.

## How long it takes

Measured three times each, on a shared and busy machine, without TLS. The worst is used.

| work | how | processor time | for the example's 90 days |
|---|---|---|---|
| the index | 512 ranges of 400 partitions, in memory (`bucket/src/ninety_days.rs`) | 0.34, 0.39, 0.43 s | 8.74 million ranges: 7,300 s |
| listings | 100,000 more keys in `weir bucket` | about 0.7 s more | 510 million keys: 3,600 s |
| records | 5.0 million JSON events in `weir bucket` | 2.9, 2.9, 3.1 s | 15.6 trillion records: 2,700 hours |

On 8 cores and 10 Gbit/s, and assuming 300 ms for a request:

| check | bound by | arithmetic |
|---|---|---|
| the index alone | processor | (7,300 + 3,600) s ÷ 8 = 23 minutes |
| | requests | (137,000 GETs + 545,000 LISTs) × 0.3 s ÷ 256 = 13 minutes; at the default 64 it is 53 |
| | network | 137,000 index objects × 2.5 MB, and about 150 GB of listings = 7 minutes |
| every byte | processor | 2,700 hours ÷ 8 = 14 days |
| | network | 0.68 PB of events is 6 days, and 2.57 PB of random bytes is 24 |

So the index alone takes 23 minutes if those overlap, and 36 if processor and requests do not. A sample, a topic and a span of time are their share of the last two rows.
A topic still needs the whole index read, since an index object has every topic's pages. The search for orphans adds up to a day to the whole check.

**Not measured:** S3's real latency, and memory, which we reckon at 16 MB for each worker. One machine cannot read every byte in less than weeks. Several can, with a span of time each.

## The flags in full

`weir verify` says if the archive's spare snapshot is missing, but does not fail for that, since a sound copy can lack it.

| with | it checks | at 2.3 PB it takes |
|---|---|---|
| `--index-only` | that the archive and the index can be read, no offset is missing, and every object is listed with its size | 25 to 40 minutes |
| `--sample 0.01%` | the same, and every byte of that share of the objects, drawn anew each time | 2 to 4 minutes more |
| `--topic scans`, for a fortieth of the bytes | every byte of the objects that hold it | 8 to 15 hours |
| `--since 1d`; also `--until` | every byte of the objects from that time | 4 to 7 hours |
| none of those | every byte, and which objects are orphans | 14 to 24 days |

The flags combine. The times are for [the example](../docs/sizing.md), on one machine with 8 cores and 10 Gbit/s, and the first two with `--parallel 256`.
They are [arithmetic on measured rates](verifying-petabytes.md#how-long-it-takes): no bucket of that size has been checked.
Run a long one on a machine that is no broker, since it takes every core. With `--progress-file`, the same command goes on where it was stopped,
and after a problem it looks again only at what was wrong. It does not go back to a part that it found sound, so remove the file to begin afresh.
`--until` goes by the first record of each stretch of a partition, so a record that came late may count for a later span. Spans that meet leave nothing out.

# Sealing 1 GB/s on 2,500 topics over a slow bucket

**Problem.** Over a bucket with a p99 of 2 s, `a3d1acb5` sealed about half of 1 GB/s on 2,500 topics and 100,000 partitions. A new leader of a catalog with 90 days of rows sealed nothing for 32 s.
A bucket that took half of the load left partitions without an acknowledgement for 37 s. Failing listings stopped every seal. The status called all of that well.

`scripts/sealing` has the scenarios. Unless a table says otherwise, its figures are single runs on 32 cores with load averages of 70 to 280, which starve the background threads first.
*Old* is the commit before these changes. They were not timed one by one, except where a row says so.

## On a quiet machine

`9d58bba7` and `dcc2fd7d` ran in turn, three times each, with the scenarios side by side. The first three measured 30 s. Every record was checked.

| scenario | old | new |
|---|---|---|
| `shard:tail`, share that is sealed of the 150% offered | 81%, 57%, 69% | 150%, 147%, 149% |
| `shard:steady` | 53%, 53%, 50% | 156%, 152%, 151% |
| `rows:steady` | 53%, 49%, 52% | 155%, 153%, 151% |
| `narrow:3200`, longest gap | 36, 39, 35 s | 35, 39, 41 s |
| there, least and most MB/s in any 3 s of the last half | 0.0 to 23.2 | 2.4 to 8.1 |

The new backlog stayed at 3 s of ingest over the first bucket, and 11 s over the steady one. The shard and the rows were not measured in one cluster.
In `narrow` the rate stayed below the 10 MB/s that the bucket takes. The logs were still falling toward 74%, and busy partitions can send little while answers take seconds. How much each explains was not measured.

## Uploads

| one shard, offered 150% of its share, at a quarter of the bytes | p50 50 ms, p99 2 s | p50 200 ms, p99 2 s | a steady 2 s | PUT/s |
|---|---|---|---|---|
| old | 47% | | 39% | 32 to 37 |
| shared objects and early hedges, with one range in flight | | | 84% | 4 |
| and two ranges in flight | 151% | 148% | 157%, 154% | 7 |

One more run of the second row gave 27%, at a load average of 280, with nothing to shield it from the other processes. A quarter of the bytes are a quarter as many objects, which flatters the first two columns.

- **Shared objects.** A range that filled within 8 s is about 35 objects, where it was 165. The first version also shared in ranges that had lasted their whole interval.
  `test_records_leave_the_bucket_by_their_own_retention` then failed among a hundred topics, and such ranges can afford the PUTs, so they are laid out as before.
- **Expiry stays cheap.** Each partition used to be trimmed on a schedule of its own, up to two hours apart at 90 days, and erasure would have copied what they share in between.
  Now all partitions with one `retention.ms` are trimmed to the same moment, so only the range that straddles it is copied. Having erasure skip what is about to expire was rejected: each pass would read those ranges' index again.
- **Early hedges** go at the 95th percentile of standstills, and take at most a tenth of the bytes. Time that a PUT waits for its own pace must not count, or every paced PUT would be hedged.
- **Two ranges in flight** borrow the tail's fifths for readers and for the next range. A leader behind a slow bucket can so exceed its tail's memory by up to three tenths.
  The first limit was exactly two fifths. A range that memory cuts is a little over its fifth, so that changed nothing; it is the second row above.
- **A wrong guess:** that memory alone could bound what is in flight. Behind a narrow bucket, all of those ranges shared it and finished together, and no log freed any room for 36 s.
  A shard now has as much in flight as has landed in the last 6 s.

## The archive

A segment was at most 2 MiB and took three round trips, and seals shared a backlog of 16 MiB with all other commands, which were refused from 8 MiB.
A segment now holds 32 MiB and takes two, and the rows have 48 MiB of their own. By arithmetic that carries 5 MB/s at a steady 2 s, where a company needs 1 to 3.

- **Rows in objects of their own, with pointers in the archive,** were not built. Every broker's catalog needs the rows anyway. A restore, pruning and a lagging copy would each have gained a new kind of object that can be missing.
- **Writing the next segment before the last is `Archived`** was rejected. A segment that went to another store would leave a gap, and the witness against old disks relies on that order.
- **The look before a segment runs beside the look after the last.** It proves what it did, since it still finds the seals' objects beside the segment before. Seals that come later wait for the next segment.
- **Listings.** The first version read every object once a listing had taken 1 s. At a p99 of 2 s that is one look in thirty, which an existing test forbids. Now a late listing is repeated twice, and reads begin after 2.5 s.
  A new leader of the catalog still needs listings, since only they show that no snapshot has overtaken it. A leader at the head waits 6 s at most for a restore's notice.
- **Cost.** A snapshot is still taken every 512 segments, so a restore may replay more bytes.

On the crowded machine `rows:steady` sealed 72% on a still older commit and 32% on the new. In a further run, the background threads waited five times as long as they ran.

## A new leader of the catalog

Archiving has a task of its own, and retention yields after every 64 partitions. With 100,000 partitions the longest of 37 seals after a restart took 0.8 s, against 4.3 s before. The crowded machine had built only 47 and 57 roots a shard, where 90 days leave 107.

## A bucket that takes half of the load

Producers used to take a range's room within a second of its return. From half full they are now held to the measured rate of sealing, which they get exactly at 74%.

| one shard, offered 2.1 MB/s, of which the bucket takes 1.1 | least and most MB/s in a second | longest gap | retries |
|---|---|---|---|
| old, batches of 16 KiB | 0.0 to 5.1 | 16 s | 2,231 |
| new | 0.5 to 1.7 | 20 s | 1,033 |
| new, and batches wait 9 s before they are refused | 0.4 to 3.8 | 14 s | 126 |
| new, batches of 3,200 bytes, which is to scale | 0.6 to 1.8 | 5 s | 0 |

With nine shards and batches to scale, the gap was 44 s before and 32 to 50 s after. **So the rate is steady, and the target of 3 s is missed.**
Each producer has five requests in flight, and together they take longer than 3 s to admit. The queue then refuses what has waited that long, which tends to be the same partitions at the end of each request.
The longer wait gained little, and [holding answers makes librdkafka store records twice](bugs/duplicates-behind-a-held-batch.md), so it was dropped.
Refusing each batch that waits behind another of its producer and partition gave gaps of 20, 26 and 18 s on the quiet machine. That is the reverted commit "shard: behind a narrow bucket, keep only each producer's first batch for a partition waiting". It misses the target too, and has had no fault tests, so it is not in.

## What it meets

| | |
|---|---|
| an upgrade | Layout, segments and the backlog change only at version 7. No format changes. |
| a restore, a revival | The number of commands in the backlog has the same bound, so the same ids are skipped. |
| a move, a new leader | A range whose age is unknown keeps its 64 largest topics apart. |
| compaction | Compacted topics are a retention class of their own. |
| an outage | A rate is forgotten once sealing has stopped, so producers get the whole log. |
| the status | It says that sealing is behind once a range has waited for 25 s beyond its pace, and whether for the archive. |

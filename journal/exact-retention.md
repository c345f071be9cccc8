# Retention that is exact to the record

**Problem.** The index knows only extents, so retention stopped at an extent's edge: up to 1 MiB early. For a quiet partition
that can be a minute of records, or all that was ever written to it.

**Options** (reasoned about; the last was built):
1. A row in the index for each batch. Peak has 1.5 million batches a second.
2. Read the extent that the start falls in, whenever a start moves. With short retention all 4,000 move on every turn:
   400 GETs and 270 MB a second, about what is uploaded.
3. The same, but rationed, and after the start has been worked out to the extent. Deletion needs only that, so it never waits.

The ration is 8 MiB a second, with each read counted as 256 KiB or more. At 90 days it needs half a GET a second.

**What the first sketch missed.** An extent carried only its highest timestamp, which cannot say that *none* of it has expired.
Every new keeper would have read an extent of every partition, 2.7 GB at peak, to learn nothing. Extents now carry their first
timestamp too. That took a new format number, and with the added objects it took the largest catalog from 33 MB to 40 encoded,
and from 58 to 68 in memory. The timestamp comes from a batch's header, which nothing checks. It only decides whether to look,
so a producer that lies makes its own records stay a little longer.

Since the extent is in hand, time is exact to the record, as DeleteRecords is. Size is exact to the batch, because a record in a
compressed batch has no size of its own.

**A record with no timestamp** (-1) counted as one from 1969, and went as soon as it was sealed. Kafka keeps it by its file's age. Found by
reading, and reproduced in a test. Never expiring such records would break erasure by date, and `LogAppendTime` would change what consumers see.
So the broker writes its clock into the header's highest timestamp, which it corrects anyway, and an undated record has its batch's.

**Checked** against a search of every record, for 8,000 random pairs of limits and starts, half of them with timestamps out of order.

## The limits in full

| by | to | when |
|---|---|---|
| DeleteRecords | the offset given, [unless a group may have to read those records again](../docs/transactions.md#after-a-restore-or-a-revival) | before the answer |
| `retention.ms` | the first batch that has a record which is young enough | about every `tuning.chore_interval`, or every thousandth of the retention if that is longer |
| `retention.bytes` | the fewest batches that make up that many sealed bytes | about every `tuning.chore_interval` |

A deleted topic stays in the bucket [for a day, or until it is purged](../docs/undelete.md).

Only sealed records go, so one that expires sooner waits for its seal: about `seal.interval`, in an idle partition too.

To put a log start inside an extent, Weir has to read that extent from the bucket. The cluster spends at most 8 MiB and 32 GETs a second on this, and
partitions take turns. One that is waiting starts at its extent's edge, up to 1 MiB early. At 90 days 4,000 partitions need half a GET
a second. If all are due at once, a round takes two minutes with small extents and five with peak's. Finding the extent takes
up to three index reads for each limit, 16 at a time, and none for the newest 64 ranges. Nothing is read while nothing is due.

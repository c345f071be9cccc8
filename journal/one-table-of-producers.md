# One table of producers, from which rows leave only by age

**Problem.** At b988c235 a shard evicted producers beyond 500,000 pairs of producer and partition. With 3,000 keyed producers on
400 partitions, Java and librdkafka had retries stored twice after a minute, with no error. The shard also refused millions of
batches, and the rows that it set aside took more memory than keeping all would have.
[No bounded table can admit everybody and know every retry](bugs/a-share-of-no-producers.md), so Weir now gives up the first.

## How rows lie in memory

Only the last option was built. The others were reasoned about.

| option | bytes for a row of one batch, and of five | why not |
|---|---|---|
| the old hash tables, with a higher bound | about 160, 160 | The first write after a cut copies a partition's whole table, and growth rehashes it. |
| a small table in front of packed, immutable runs | about 15, 40 | Keyed producers touch every row between two cuts, so most batches would search the runs. |
| varints in pages, as in a checkpoint | about 30, 55 | Every batch would unpack and pack its row. |
| words of fixed width, in sorted pages of 32 | 54, 86 | Chosen. |

A steady producer's batch shifts four words in place. Sorting needs no secret hash, and rising ids leave old pages untouched, so a cut shares those.
The batches of earlier leaders and the attempts at a gap lie in the same row. So a change of leader adds no row, though for ten minutes it adds up to
72 bytes to each one that is written to. It touches no row at once, and neither does a hole: both are offsets that a row is compared with when it is next read.

## Time

The old clock summed the ranges' ages. It dated a batch up to an hour early, and it would stand still for good in a full table, which takes no records and so makes no cuts.
Ticks of their own would make an idle shard write for ever. So the leader counts the time in which it could take writes, and each entry of batches bears that count.
The count that a leader has not logged is lost with it, which only keeps rows for longer.

## Shares

Only the leader admits rows, so brokers with different settings apply the log alike. Counting users only at the leader would save three bytes a row.
But each new leader would then give a flood seven eighths of what is left. So a row has its user's hash, and a count-min sketch of 32 kB counts them.

With the rule "seven times what is free" alone, eight floods in turn leave no row of eight million. The last eighth of the table is therefore handed out by a stricter rule.
After twenty floods in turn, a newcomer still gets over 9,000 rows.

A move, a restore or a smaller `memory` can overfill a table. Nothing was then free, so every new producer waited, whoever held the rows.

| option | verdict |
|---|---|
| The leader raises its limit to an eighth above the rows that it finds. | Each change of leader would raise it again, without bound. |
| A user with only a few rows is always admitted. | The sketch bounds that only if "few" is about 1,000 rows of eight million, which is three keyed producers. |
| Only the rows of users who have few count against the last eighth. | Chosen. It needs no state, and it bounds the table at an eighth above what came unasked. |

If the excess itself belongs to many small users, they all waited, as they do when they fill a table by themselves. [The smallest no longer do](bugs/small-users-at-an-overfilled-table.md).

## Moves

Naming the source's sealed checkpoint would have made the target download a whole shard's rows, and every kind of restore would have had to keep that object.
Chunks through the catalog outlive disasters by the rules that hand-overs already had. The partition is frozen while they travel, so its pause grows with its producers.

## What it gained

Three brokers ran `workloads/keyed.toml` at 200,000 records a second with a linger of 100 ms, for 65 s, three times on each commit. That is 1.28 million rows on each shard.
A light producer sent 600 records a second beside it. The host took processor time from the first two pairs of runs, and almost none from the third, whose figures are given apart.

| | b988c235 | 42a09b16 |
|---|---|---|
| batches refused | 6.1 to 6.4 million | 0 |
| cores, for all brokers | 6.4 to 7.0 | 5.0 to 5.1 |
| a broker's peak memory | 3.4 to 4.4 GB | 1.6 to 1.7 GB |
| its three tables | not measured | 0.29 GB |
| the light producer's p99, third run | 42 ms | 3.2 ms |
| its p99.9, third run | 77 ms | 7.3 ms |
| its slowest acknowledgement, third run | 118 ms | 71 ms |
| its slowest, other runs | 2.9 and 5.7 s | 151 and 176 ms |

The aim for the slowest was 50 ms, so three more runs at eda1a37a recorded each second's slowest. Around the cuts it was never over 14 ms.
Over a whole run it was 8 and 14 ms when the host took no time, and 186 ms when it did. A control with 10,000 rows on each shard gave 20, 27 and 233 ms.
So the host explains the long waits, though not the one of 71 ms, whose second was not recorded.

With 4.8 million rows on each shard and 400,000 records a second, nothing was refused, a broker's tables took 0.96 GB, and the slowest of the third run was 58 ms.

`crates/core/shard/examples/apply.rs` gave these in the third run, with 1.3 million rows:

| | b988c235 | 42a09b16 |
|---|---|---|
| a batch | 260 ns | 232 ns |
| a producer's first batch under a new leader | 698 ns | 1,056 ns |
| its later ones | 235 ns | 378 ns |
| encoding a checkpoint | 247 ms | 151 ms |
| decoding it | 257 ms | 302 ms |

The later ones were slow because only the two ends of a long row were prefetched. With all of it, two quiet runs gave 243 and 283 ns, and 248 and 264 ns before the change of leader.
So applying a batch costs about what it did, and the table was no gain there. It has [since become cheaper](the-cost-of-applying.md).

Decoding stopped the shard's thread for those 0.3 s, at a start or when a peer sent a checkpoint. A job now decodes any that is over 256 kB, while Raft goes on without applying.
Decoding each partition at its first use was rejected: the count of each user's rows needs them all, and one partition can have most of them.

## The whole fleet of vans

`test_retries_of_400000_vans_that_take_a_new_id_every_five_minutes_are_stored_once` was run once at b9892d38 in real time, widened from one shard's share to nine brokers with default settings:
4,000 partitions, and 80,000 new pairs of producer and partition a second for 15 minutes, which is 72 million. A leader was killed in minute 7, and a partition was moved in minute 10.
No batch was refused, and every sampled retry, after 2 and after 9 minutes, got its first offset. A broker's peak memory, table and all, was 1,924 to 2,046 MiB, and it rose by under 110 MiB in the last two minutes.

## What went wrong

- **Twenty producers with five times as many pairs as the table had rows stopped for good,** under a window of 2 s. A forgotten producer must attempt its batch twice, and
  its second attempt waited behind batches that were held for 3 s. By then the row of the first had aged out. A least window of 5 s did not help, since the wait grows with the
  producer's partitions. A row that counts attempts now stays for ten minutes, whatever the window.
- **They then got only five rows a second,** because every held batch stopped its connection for 3 s. The long hold is for clients that count their attempts.
  A producer that pipelines now has it once, and 100 ms after that. The same test then ended in 100 s.
- **The simulator's new floods made leads swing** every ten seconds while a broker was lost. The planner never lengthened its wait in the five minutes after a loss. It now does after two transfers.

## Three places still look at a gap

The ledger counts attempts, the leader remembers what it refused without logging it, and the connection remembers what never reached the leader.
The ledger could judge alone only by asking for every gap to be retried. A true gap would then not get error 45 at once, which is promised. So the three stay.

## The limits in full

Each shard has a table with a row for every pair of idempotent producer and partition.
A row stays for at least `producers.retry_window` after its last batch. The users that the status names have their share of a table, so their
producers wait before they write to a partition for the first time. After many changes of leader in ten minutes, their other producers can wait too. Nothing is lost, and other users carry on.

A table has room for about 3,000 rows for each MiB of `memory`, or 700 for each MB of `log.capacity` if that is less, divided by the broker's replicas.
With the defaults and three replicas, that is 8 million. One user gets up to three quarters of it, and several get less each.

Clients behind one proxy share an address, so give them logins. A move, a restore or a lower `memory` can leave a table over its limit, and then every new producer waits until rows have aged.

# With many busy partitions, a broker passed its `memory` by far

**Who found it.** The independent testers of overload and of late requests, separately.

**How it showed.** With `memory` at 256 MiB, 10,000 partitions and the bucket down, a broker grew evenly to 1,300 MiB, and took 1,050 MiB again after a restart.
With 384 MiB, 20,000 partitions and a healthy bucket, it peaked at 711 MiB. Under a limit of 512 MiB it was killed every 2 s.

**Causes.**

1. A partition's first batch in a range took 4 KiB. With thousands of partitions, memory therefore cut every range after one batch for each.
2. Every replica kept about 65 bytes for each partition in each unsealed range, uncounted. By the first cause that was a row for every batch in the log.
3. The catalog held 64 ranges of each shard with a row for each partition, and a fold made four copies of them at twice the size. Only above 200,000 partitions did anything bound that.
4. Over a slow bucket, a second upload and its packed copy took a tail three tenths beyond its share. That was known.

**Fix.**

1. A run begins as large as its first batch, and doubles in place up to 4 KiB. It counts its rows, and 768 bytes for its tables and its extent.
2. A range's spans are packed in columns. With the lists of aborts they have an eighth of the replica's share, or 256 KiB, and the log counts as that full. So producers are slowed and stopped by the rules of a full log, commits go on, and the status names `memory`.
3. Any level of roots is folded once it has its shard's share of one row for each 2 KiB of `memory`. At the default that is the four million that held above 200,000 partitions. A fold copies only rows.
4. What a tail takes beyond its share comes out of the replica's cache of applied entries.

| case, in a debug build | before | after |
|---|---|---|
| 20,000 partitions, 384 MiB, a healthy bucket | 711 MiB | 206 MiB |
| the same, with the bucket down for 4 million records | killed at 512 MiB, at every start | 312 MiB |
| 10,000 partitions, 256 MiB, 16 million records behind an outage; with the program's own pages | 1,300 MiB | 365 MiB |
| there, after a restart | 1,050 MiB | 210 MiB |

Before the third cure, the first two rows already stayed under 512 MiB. The cures were not otherwise measured apart.

**A harder case.** A broker with 384 MiB took records behind an outage until it refused them, was killed, and then drained its backlog. These are single runs of a debug build, in MiB of anonymous memory.

| partitions | records taken | when full | after the restart | draining | draining, with folds each second |
|---|---|---|---|---|---|
| 20,000 | 16.5 million | 367 | 266 | 513 | 428 |
| 100,000 | 2.2 million | 422 | 199 | 734 | 725 |

Folds were looked for every ten seconds, in which the drain filled the catalog with rows. A trial began them within a second once a level had too many. It was reverted, since a seed of the simulator then had three refusals that nobody has explained.
A release build with that then peaked at 398 and 642. So it does little for the second row. Each read-back decodes a ledger of its own, and the smallest fold is four roots. Those are the suspects, and no profile was taken.

**What was weighed, and not built.** Merging old spans would never stop a producer, but a reader would then read back range after range to find its offset.
For the fourth cause, ranges of two thirteenths of the tail would always fit. They would be up to 23% smaller all the time, for the sake of a slow bucket.

**Cost.** With very many busy partitions for its `memory`, a shard now stops producers before its disk is full. A cluster with little memory has more levels of index, and so more reads in a look-up.
While two uploads are under way, a follower that lags is sent its entries from the disk sooner. No format changed.

**What is left.** The leader goes by its own memory, so a follower with a smaller share keeps as much for a backlog as its leader may. The ledgers' rows and the catalog still come on top of `memory`, at about 4 KB for each busy partition in that second row.

**Tests.** `test_memory_does_not_grow_with_a_backlog_in_many_partitions`, `a_backlog_that_has_used_its_part_of_the_memory_stops_records_as_a_full_log_does`,
`a_partition_with_a_few_small_batches_takes_little_memory_and_all_of_that_is_counted` and `entries_that_are_applied_give_up_the_memory_that_the_state_machine_borrows`.

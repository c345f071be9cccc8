# Slow commits cut a shard's rate

**Who found it.** The independent tester of links, and a run on nine separate machines.

**How it showed.** Beside one light producer, a shard whose nearer follower died took 2 of 30 MB/s for as long as the run lasted. So did a load that began on round trips of 20 to 60 ms.
Its producers were told that an empty log was full. With no light producer, round trips of 200 ms held a shard to 22 MB/s.

**Cause.** The shard's window took all time above its quickest commit for a queue, and narrowed to 96 KiB. The other bound allowed what commits in 30 ms, but at least 4 MiB, so every slow commit got 4 MiB.
Any batch that had waited 3 s at a writable leader was refused as `log_full`, whatever it had waited for.

**Fix.** Both loops gave way to [a fixed bound of 16 MiB](../a-fixed-bound-on-commits.md). A refusal is `log_full` only if the log's room has held a batch back within those 3 s, and otherwise `queue_full`.

**Tests.** `a_shard_whose_commits_come_to_take_200_ms_still_takes_60_mb_a_second` and `a_batch_that_has_waited_only_for_commits_is_not_told_that_the_log_is_full`.

**Cost.** A light producer [waits longer beside a flood](../a-fixed-bound-on-commits.md#measured).

# Readers behind a long backlog deposed one leader after another

**Who found it.** The independent tester of overload.

**How it showed.** A shard had 1,500 unsealed ranges. Each ListOffsets for 2,000 quiet partitions stopped its acknowledgements for a second and caused an election. So did 200 replays, 8 to 26 times in 20 s.

**Cause.** Each look at a quiet or a sealed partition searched every unsealed range, and counted as one of a turn's 2,048 looks. The same walk found the aborts for a reader at `read_committed`, and summed the backlog's bytes for every entry.

| cure | why not, or why |
|---|---|
| Keep each partition's first unsealed offset. | A consumer that lags inside the backlog would still walk half of it, and one fetch is never split between turns. |
| Search the ranges by halves. | A quiet partition is absent from most, so a probe tells nothing. |
| Give each partition a vector of its spans. | All of them would double at the same cut, which copies the whole index in one turn. |
| Give each partition a list of the ranges that hold it. | Chosen. That is four bytes for a span, and the spans stay in one allocation for each range. |

Only the last was built.

**Fix.** `shard/backlog` finds an offset by halves among the partition's own ranges, and keeps running totals. Aborts have lists of their own.
A search by time still walks the partition's ranges. It is now charged also when it ends at a range that is on disk, and is not tried again until that has been read back.

**Cost.** A cut updates one more hash table for each partition that it holds. No format changed.

**Tests.** `test_a_look_up_of_quiet_partitions_behind_a_backlog_deposes_nobody`, and `a_look_up_finds_what_a_walk_through_all_ranges_would` for the answers.

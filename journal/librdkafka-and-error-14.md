# Open: librdkafka shows error 14 to its application

**How it showed.** The independent tester of leads found it. A commit fails while the partition's shard has no majority, though the group's shard is whole. A consumer at `read_uncommitted` also reports 14 for [a topic that its coordinator has not heard of](offsets-from-a-coordinator-that-is-behind.md).

**Cause.** A coordinator checks a commit against the partition's end, and says 14 if it cannot learn that. librdkafka gives up before the shard is back.

**Fix.** None yet. Holding the commit would hold the member's heartbeats behind it, and taking it unchecked would allow a commit beyond the end.

**Test.** `test_librdkafka_commits_what_it_has_read_while_that_partitions_shard_pauses` and one case of `test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind` are expected to fail.

**Cost.** The application must commit again.

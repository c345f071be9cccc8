# Retention could pass the start that was stored for a recreated topic

**Found by** the independent tester of fixes, by reading.

**How it showed.** It was not run on real processes. A consumer on `latest` would be told an offset that is out of range, and would skip to the end.

**Cause.** When a member's commit may be about an earlier topic of the same name, the coordinator stores the log start in its place. It stored the number of that moment.

**Fix.** It stores that number with the mark that stands for the log start, and OffsetFetch answers with the higher of the number and the present start.
An older broker goes by the number, as it did before. So neither this nor [a kept place](a-quiet-partition-through-an-undeletion.md) waits for cluster version 6.

**Test.** `the_start_that_is_stored_for_a_recreated_topic_follows_its_log_start`.

**Cost.** Such an offset weighs 14 bytes more. During an upgrade, an older broker shows the mark as its metadata.

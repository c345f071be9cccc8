# Trims still took input that a group had to read again

**Who found it.** The testers of [the first fix](a-trim-ahead-of-its-transaction.md), one of them with Kafka Streams and an outage of 5 s.

**How it showed.** After a restore, an exactly-once group stood below its input's log start, and the output of the records between was lost.

**Causes.**

1. An application that keeps running trims, after the restore, up to the commit that it remembers. Its group is now below that, and a group that had not reached a trim held nothing back.
2. A trim asked only the replicas on its own broker. Among more than three, the group's shard may have none there.
3. A shard that gave no answer counted as needing nothing. That is the very shard which is about to be revived.

**Fix.** A trim asks every shard's leader, by the messages that already forward requests for offsets. A quorum confirms each answer. Without all the answers it trims nothing.

A disaster also makes every group hold trims at its offsets, or at its fallbacks. The hold is stored, so it outlasts an election. It counts down by the groups' ticks, once no member from before the disaster is left.

**What was rejected.**

- To hold trims only while the group has such a member. Java's admin client repeats a trim that timed out, and by then Streams may have been fenced and have left the group.
- To hold them for every group that has such a member. A plain consumer keeps its mark for life. So a member's plain commit ends the hold.
- To let no trim ever pass a group that uses transactions. An operator could then not trim past one that lags.

**A mistake on the way.** A trim that was held at the present start waited 25 s for that start to rise. An existing test caught it.

**`weir topic trim` gave the wrong cause.** It said that the cluster could not answer. DeleteRecords has no field for a message, so a trim that is held back now gives the partition's start beside its error, and the command goes by that.

**With real Streams.** It ran through a restore, and trimmed every 100 ms. Before the fix, the starts ended 21 to 41 offsets above the group's. Afterwards none passed it, on one broker or five.
Nor did one on Streams' default interval, with `seal.interval` at 60 s and a bucket that takes 2 s.

**What remains.** A group holds trims only in topics in which it still has an offset. If the disaster has taken all its commits there, a late trim passes.
The group itself may be lost too, so a cure would have to stop every trim for minutes after each disaster. That was not built.

**Cost.** Two fields of cluster version 6. With transactions on, a trim to an offset takes a round trip to each shard's leader, and fails while one is out of reach.
After a disaster it cannot pass even an abandoned group for about five minutes. With transactions off, it asks nobody, as before.

**That cost breaks P8,** by which the other shards carry on. The independent tester of this fix killed two of nine brokers, in a cluster with no group at all. All 48 trims of sound partitions timed out, each after 3 s. Before the fix, all succeeded within 0.5 s.
The fix is kept, since only the missing shard knows what its groups need, and a trim can be repeated but not undone. No cure was tried. `test_a_shard_without_a_majority_stops_no_trim_of_a_topic_that_no_group_reads` is expected to fail.

**Tests.** `test_a_trim_up_to_a_commit_that_a_restore_has_lost_takes_no_input_that_is_read_again`, `test_a_restore_keeps_the_output_or_the_trimmed_input_of_a_group_that_is_on_other_brokers`,
`test_a_trim_takes_no_input_of_a_group_whose_shard_cannot_answer`, `test_a_trim_that_is_held_back_names_its_cause` and `a_group_holds_trims_until_some_minutes_after_its_last_old_member_has_gone`.

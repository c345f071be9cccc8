# A lapsed member's transaction gave a recreated topic the old offset

**Found by** the independent tester of clients.

**How it showed.** A KafkaJS copier was busy for longer than its session, while its input was created again. Its transaction then committed the old position in the new topic.

**Cause.** Its transactions name no member, and are judged by the fence of whoever holds the partition. That was its successor by then.

**Fix.** For ten minutes, the coordinator remembers the topics and the fence of a member that fell silent. If one of those names means a newer topic, each transactional id that names no member is refused there once.
To refuse them all for that long would stop the successor, which cannot be told apart.

**Test.** `a_transaction_that_may_be_a_lapsed_members_is_refused_once_in_a_recreated_topic`.

**Cost.** The successor's first transaction must abort too.

**What is left.** The note is only in memory, so `a_lapsed_members_transaction_is_refused_in_a_recreated_topic_by_the_next_coordinator_too` is expected to fail.
A copier that is busy for over ten minutes, or that sends the same offset again after its abort, is still believed.

**A second reader** cured the case with no successor, which needs no note. If a group has no member, and has offsets in a deleted namesake, its first transactional commit in the new topic is refused.
That costs one abort to a sound copier that assigns itself partitions. The test is `a_lapsed_member_with_no_successor_is_refused_once_by_any_coordinator_however_late`.
To refuse it beside live members too would fail every copier that was started afresh. A note in the group's metadata would go with the group, which is empty once its copier has lapsed and its topic is deleted.

**That cure costs more than an abort,** as its independent tester found. The refusal stores the log start, which nobody committed. A new copier that had assigned itself partitions at `latest` went on from there, and copied the 100 records that it had chosen to skip.
Nothing is lost, and this stays open. The coordinator cannot tell that copier from a lapsed one. If it stored nothing, a lapsed copier on `latest` would skip the new topic's records, and without the refusal its old offset would skip them. Either is worse.
`test_a_new_copier_at_the_end_of_a_recreated_topic_is_not_moved_to_its_start` is expected to fail.

**No one rule is right for both copiers.** A later reader ran both on a real broker, with librdkafka and assigned partitions. One kept position 5 from the old topic, and started a new producer to commit it. The other was started afresh, and had reached 5 in the new topic.
Their InitProducerId, AddOffsetsToTxn and TxnOffsetCommit were the same to the byte, apart from correlation ids. The release of cluster version 5 stored 5 for both, so the first skipped five records. This one stores 0 for both, so the second goes back.
The refusal stays, since a skip is the worse. These rules were weighed, and none was built:

| rule | why not |
|---|---|
| Believe a producer that started after the topic was created. | A copier that was busy beyond its transaction's timeout starts a new producer too, and keeps its position. |
| Believe a request whose version could have named a member. | A copier that assigned itself the old topic would skip records again. |
| Go by the offset's leader epoch. | It was 3 in both topics. |
| Believe an offset below the group's last one in the old topic. | A successor may have taken the group past the lapsed member. |
| Refuse each id once under each coordinator. | That cures the lapsed member's case, but moves every new copier back, and aborts a transaction after each election. |
| Log the note of a lapse, and each refusal. | That would cure the lapsed member's case, but not the new copier's. It needs a new table that outlives its group, in checkpoints, restores and added shards, and there was no time to prove one. |

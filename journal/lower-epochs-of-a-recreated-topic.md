# Partly open: a recreated topic's leader epochs can fall

**How it showed.** The independent tester of clients found it, and saw it on Kafka 4.4 too. After any change of leader, a running librdkafka client neither read nor wrote some partitions of a topic that was created again.

**Cause.** A leader epoch follows its shard's term, and the new partition could lie on a shard with a lower one. librdkafka keeps the higher epoch for that name.

**Fix.** From cluster version 6, a new topic's partitions go to the shards of the deleted topic of that name, whose terms never fall.
To shift the new epochs instead was rejected for now. A revived catalog works out a new topic's shifts from its first offsets, and so would lower them again.

**Test.** `test_librdkafka_writes_to_a_recreated_topic_whose_leader_epochs_are_lower`. Its case of a purged topic is expected to fail.

**Cost.** A recreated topic is spread no better than its namesake was. Epochs can still fall if that was purged, or if its partition had moved. Such a client must be restarted.

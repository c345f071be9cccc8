# Open: a recreated topic's leader epochs can fall

**How it showed.** The independent tester of clients found it, and saw it on Kafka 4.4 too. After any change of leader, a running librdkafka client neither reads nor writes some partitions of a topic that is created again.

**Cause.** A leader epoch follows its shard's term, and the new partition may lie on a shard with a lower one. librdkafka keeps the higher epoch for that name.

**Fix.** None yet, and none was tried. A new topic's epochs must be shifted above all that its name has had. The catalog does not know the shards' terms, so that needs a new command.

**Test.** `test_librdkafka_writes_to_a_recreated_topic_whose_leader_epochs_are_lower` is expected to fail.

**Cost.** Such a client must be restarted.

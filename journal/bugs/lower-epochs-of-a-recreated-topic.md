# Partly open: a recreated topic's leader epochs can fall

**How it showed.** The independent tester of clients found it, and saw it on Kafka 4.4 too. After any change of leader, a running librdkafka client neither read nor wrote some partitions of a topic that was created again.

**Cause.** A leader epoch follows its shard's term, and the new partition could lie on a shard with a lower one. librdkafka keeps the higher epoch for that name.

**Fix.** From cluster version 6, a new topic's partitions go to the shards of the deleted topic of that name, whose terms never fall.
A later fix gave them the shifts of its epochs too, since a move raises those (`catalog/namesakes.rs`). A topic's outline carries them, so a revived catalog does not lower them again.
The catalog also remembers the places of the topics that were purged last, by a checksum of the name.

**Test.** `test_librdkafka_writes_to_a_recreated_topic_whose_leader_epochs_are_lower`. See also `a_recreated_topic_has_no_lower_epochs_than_one_that_had_moved_also_after_a_revival`.

**Cost.** A recreated topic is spread no better than its namesake was. The catalog grows by some 50 KB at most.
Epochs can still fall if 1,000 topics or 10,000 partitions were purged in between, or if the namesake's shard is down when the topic is created. Such a client must be restarted.

**What is left.** The independent tester of the later fix found two more cases, both after a move of the namesake's partition. A running librdkafka consumer silently stops reading that partition, though writes are acknowledged. One was still stuck after 335 s, and so must be restarted.
In the first, the topic is created with fewer partitions and then grown, and only a creation asks `places_of_namesakes`. In the second, an older topic is undeleted, and keeps its own lower shifts.
The first [has since been cured](lower-epochs-of-an-added-partition.md). The second case of `test_librdkafka_reads_a_grown_or_undeleted_topic_whose_namesake_had_moved` is still expected to fail.

# librdkafka stopped on a new topic whose namesake had come back under another name

**Found by** the independent tester of operators' tools.

**How it showed.** A topic was deleted, undeleted with `--as`, and its first name was created again. Running producers and consumers of librdkafka stopped on a partition.

**Cause.** librdkafka ignores a leader epoch below the one that it knows for a name. So a new topic takes its namesake's places, but the catalog remembered those only for deleted and purged topics.

**Fix.** From cluster version 8 it also remembers them when a topic is renamed, by an undeletion or by a revival.

**Test.** `test_a_running_librdkafka_writes_to_a_topic_whose_namesake_came_back_under_another_name`.

**Cost.** None.

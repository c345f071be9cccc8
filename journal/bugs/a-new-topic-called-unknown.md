# A topic that existed was called unknown

The independent tester of disks cut a shard's leader from the catalog's as a topic was created. For about 1.5 s that leader answered error 3 to a ListOffsets without an epoch, which was [known](a-look-up-at-a-leader-that-lacked-the-topic.md). A follower that listed the topic also passed that error on to a producer in its zone.

**Cause.** A broker cannot tell at once that it is cut off, and judged by its own copy of the catalog.

**Fix.** Before ListOffsets calls a partition unknown, it passes a barrier through the catalog's log, as commits and OffsetFetch already do. If that fails, the answer is error 6. A shard answers a batch with error 6 if a newer catalog than its own has routed it.
To answer error 6 for every unknown partition would have been simpler, but differs from Kafka for a topic that really is unknown.

**Cost.** A look-up of an unknown partition takes one entry of the catalog's log, and up to 2 s just after a cut.

**Test.** `test_no_broker_calls_a_new_topic_unknown_for_a_leader_that_has_not_heard_of_it`.

# A topic of one replica that was under its minimum

**Found by** the independent tester of leads.

**How it showed.** A healthy topic listed one replica in sync, and `min.insync.replicas` of 2.

**Cause.** That default did not depend on the topic.

**Fix.** It is 1 for a topic whose factor is 1. Only the description changes.

**Cost.** None.

**Test.** `test_a_healthy_topic_of_one_replica_is_not_under_its_minimum`.

# A leader that had missed a promotion refused a producer for good

**Found by** the independent tester of links.

**How it showed.** With one link between brokers cut, a producer got POLICY_VIOLATION just after "Topic was promoted", and gave its records up.

**Cause.** The refusal came from a copy of the catalog of any age. The promotion waited a second for the brokers, and waiting longer would not help with one that is paused.

**Fix.** A request that meets a linked topic waits for a barrier in the catalog, and is checked again. If the catalog does not answer, the refusal is one that clients retry.

**Test.** `test_a_promoted_topic_takes_records_at_a_leader_that_has_yet_to_hear_of_that`.

**Cost.** Each request of a producer that comes too early costs an entry in the catalog's log. Other topics pay one comparison for each batch.

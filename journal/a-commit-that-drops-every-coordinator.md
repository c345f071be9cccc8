# librdkafka keeps dropping its new coordinator after a commit at the former one

**How it showed.** `test_a_change_of_coordinator_costs_no_rebalance_and_a_members_death_costs_its_session` failed once in ten runs on a busy machine: a record was read twice.
In a loop of its rounds, 7 hand-overs in about 170 left a member silent until its session of 15 s had ended. So they did before librdkafka was [told 14](a-coordinator-that-others-do-not-know.md).

**Cause,** by the client's debug log (2.16). The former coordinator refuses a commit with NOT_COORDINATOR. librdkafka drops it, asks who is next, and queues the commit again. In each turn that was logged, the answer
came 130 to 500 ms later, probably behind a fetch. The client then set the right coordinator, and within the same millisecond failed its queued commit with "Broker transport failure".
For that it dropped the coordinator again. It went on so twice a second, with no commit or heartbeat answered, until the coordinator changed once more.

**It is open,** and no cure has been tried. Kafka was not run as a control. Two things are worth trying. The former coordinator could tell librdkafka's commit 14, so that a heartbeat moves it instead.
Or a FindCoordinator could end the wait of a fetch that is ahead of it on its connection.

**Test.** `test_librdkafka_commits_soon_after_its_coordinator_has_handed_over` is expected to fail. Of its 60 consumers, 5 to 10 had not committed after ten seconds.

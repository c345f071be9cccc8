# A stuck member held up its group while coordinators changed

**How it showed.** A member sent heartbeats, but never joined again or gave up a partition. Its rebalance timeout was 10 s, and the coordinator was restarted every 6 s. A newcomer had nothing after 65 s.

**Cause.** Each coordinator began the timeout afresh.

**Fix.** From cluster version 4 the roll call logs for how long each member has been asked to act, once that is 2 s (`group/src/delay.rs`). The next coordinator gives it what is left, and 2 s at least.
Only time after an answered heartbeat counts. A delay is forgotten when the member acts, or when nobody has wanted the rebalance for a session.

**Tests.** `test_a_stuck_member_is_put_out_after_its_rebalance_timeout`, `a_classic_member_that_never_joins_again_has_its_timeout_only_once`, `a_consumer_that_never_gives_up_a_partition_has_its_timeout_only_once`.

**Cost.** A new kind of entry, and a field in checkpoints. A rebalance that waits over 2 s for a member takes a few entries.

**What is left.** A classic leader that joins and then never assigns still has a whole timeout under each coordinator: `test_a_leader_that_never_assigns_is_put_out_after_its_rebalance_timeout`.
Its join ends its delay, and a newcomer that leads is not in the log yet.

# A stuck member held up its group while coordinators changed

**How it showed.** A member sent heartbeats, but never joined again or gave up a partition. Its rebalance timeout was 10 s, and the coordinator was restarted every 6 s. A newcomer had nothing after 65 s.

**Cause.** Each coordinator began the timeout afresh.

**Fix.** From cluster version 4 the roll call logs for how long each member has been asked to act, once that is 2 s (`group/src/delay.rs`). The next coordinator gives it what is left, and 2 s at least.
Only time after an answered heartbeat counts. A delay is forgotten when the member acts, or when nobody has wanted the rebalance for a session.

**Tests.** `test_a_stuck_member_is_put_out_after_its_rebalance_timeout`, `a_classic_member_that_never_joins_again_has_its_timeout_only_once`, `a_consumer_that_never_gives_up_a_partition_has_its_timeout_only_once`.

**Cost.** A new kind of entry, and a field in checkpoints. A rebalance that waits over 2 s for a member takes a few entries.

## A leader that joins and never assigns

**How it showed.** Such a leader still held up a newcomer for four times its timeout.

**Cause.** Its join ended its delay, and the wait for its assignments began none.

**Fix.** The wait for a leader's assignments counts too, from its first heartbeat on. It is logged apart from the wait for a join, and a join does not end it.
Its assignments do, or a generation that another member leads. When its time is up, the leader alone is put out.

**Tests.** `test_a_leader_that_never_assigns_is_put_out_after_its_rebalance_timeout`, `a_leader_that_never_assigns_has_its_timeout_only_once_and_goes_alone`, `a_leader_that_has_assigned_at_last_has_a_whole_timeout_again`.

**What was tried first.** One number stood for both waits, so no member's join could end it. That put out healthy members: one that had taken 280 s of its 300 s to join
had 44 s under the next coordinator, to assign or to join once more. `what_a_leaders_join_took_is_not_taken_from_its_time_to_assign`,
`what_a_leader_took_to_assign_is_not_taken_from_its_time_to_join` and `a_member_that_has_joined_at_last_has_a_whole_timeout_for_its_next_join` show it.

**Cost.** One more field in that entry and in checkpoints, from cluster version 4. Assignments that a change of coordinator interrupts are begun again, and the time of all attempts adds up.

## A newcomer that leads and never assigns

**Cause.** A newcomer is not in the log until the group has been assigned, and gets a new id from each coordinator. So none can know it again. And where the group was new, or its leader had gone, each chose the lowest id, which was the same client's every time.

**Fix.** The choice now goes by the coordinator's term, so the members take turns. Once a sound one has led, the stuck one is in the log like any other.
To log each generation before it is assigned would cost every rebalance a second write.

**Tests.** `a_newcomer_that_leads_and_never_assigns_has_its_timeout_only_once` and `each_newcomer_comes_to_lead_however_many_terms_lie_between_two_coordinators`.

**Cost.** None, and no format changes. A stuck newcomer still holds up its group for as long as the coordinator lasts that chose it, or for its timeout.

# Expulsions stopped other groups, and a flood left leavers unanswered

**How it showed.** Both were found by reading, and then by tests. The 51 members of a group of 3 MiB committed for a topic that had been created again, and for seconds no other group of the shard could join.
And while one user flooded a coordinator, the second of two members that left another's group together got no answer.

**Cause.** [An expulsion](an-expulsion-that-was-not-logged.md) sets off a roll call, which was charged to the queue of costly requests as if it logged the whole group. But a small commit waits for no turn, so the debt had no bound.
A call that had to wait for an earlier one took only the queue's spare time, and a flood leaves none.

**Fix.** A commit that would expel its member waits for its turn, like a leave. A call is charged for the ids that it logs. One for which a member waits needs no credit, since that member's request has had its turn.

**Test.** `expulsions_from_a_heavy_group_keep_no_other_user_waiting` and `members_that_leave_together_are_answered_during_another_users_flood`.

**Cost.** Such a commit can wait behind its own user's other requests.

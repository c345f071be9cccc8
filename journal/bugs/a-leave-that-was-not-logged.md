# A leave was answered, but not logged

**How it showed.** A classic member closed, and its coordinator was restarted before the rebalance had ended. Its partitions went unread for a whole session.

**Cause.** The log kept the member until the next group metadata, which is written when a rebalance ends.

**Fix.** A leave sets off the roll call, which logs the member as having nothing left of its session, and is answered once that is applied. Members that leave together share an entry.
No format changes. If the log refuses the entry, the leave is answered all the same, and the roll call tries again each second.

**Tests.** `test_a_classic_member_that_left_is_not_waited_for_by_the_next_coordinator`, `members_that_leave_are_answered_once_the_next_coordinator_would_know_it`.

**Cost.** A leave takes one write to the log, and up to 100 ms more behind another's.

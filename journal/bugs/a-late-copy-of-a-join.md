# A late copy of a join gave a partition two owners

**How it showed.** It was found by reading, and then by a test. A KIP-848 member's first heartbeat was delayed, and the member sent another. When the first arrived, the member was still reading two partitions
that it had been told to give up. They were given to another member at once.

**Cause.** A heartbeat with epoch 0 was taken as proof that its member owns nothing. That holds of the member when it sent it, and not when it arrives.

**Fix.** What a member that joins again had, and does not get back, stays its own until a heartbeat bears the epoch of that join. Only a member that has read the join's answer knows that epoch.
The member whose late copy it was is fenced at its next heartbeat, drops everything, and joins again. No format changes.

**Test.** `a_late_copy_of_a_join_frees_nothing_that_its_member_still_reads`.

**Cost.** After a real second join those partitions are free one heartbeat later, which is 100 ms. A late copy of a *leave* still puts its member out, like a session that ends, since it bears no epoch.

**Later.** A copy that changes nothing [no longer fences its member](a-request-that-was-given-up.md), and a copy whose client has gone does nothing.

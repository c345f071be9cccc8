# A user with no ACL stopped other users' producers

**How it showed.** On 77 connections, a user sent fifteen fetches of no topic that each waited 30 s, and then one that was padded to 4 MiB.
Another user's producer got none of its records of 50 KB acknowledged for 475 s. Deleting the user did not end it.

**Cause.** A thread's budget was first come, first served, and only a client that the broker waited for was cut off. These requests waited for the broker.
A deleted user was noticed only when another request was read.

**Fix.** The budget is kept by user (`kafka/budget/`). A user may take more only while it holds less than seven times what is left, so another user need not even wait.
Fixed shares would have wasted the budget of a fleet that has one login. The user who holds most loses the connections on which it has sat on memory for 3 s,
now also with requests that wait, in one wait or in several. An overdraft reads no further than its one frame. A deleted user's connections are closed within two seconds.

**Cost.** One user gets 224 MiB of a thread's 256. At that point its joins and fetches of over 16 KiB may be cut off, if they wait for 3 s. Each read takes a lock that is rarely contended.

**Tests.** `test_fetches_of_nothing_that_wait_keep_no_producer_out`; `test_a_deleted_user_loses_its_connections_whether_they_wait_or_are_idle`;
`short_waits_in_a_row_hold_up_no_other_user_and_their_own_not_for_long`.

# Late offsets passed for the next transaction's, since their age did not grow on the way to the shard

**Who found it.** The project's own test, which failed in one of five full runs on a saturated machine. It was at first only marked as expected to fail.

**How it showed.** A classic producer connected, aborted, and began again. Offsets then came on that connection, and were committed with the new transaction. [The guard](a-write-that-was-given-up-before-an-abort.md) should have refused them.

**Cause.** The Kafka layer said how long ago the connection was last heard from, and the shard counted that age back from its own time. So whatever time passed in between made the request look newer.
If that was longer than the time from the connection to the abort, the request seemed to have been sent after the abort. Records had the same flaw, both for that age and for the time that the broker had held them, but only if their thread stood still between two readings of the clock.

**A wrong guess** was that the connection had been accepted late. The test awaits an answer on it before the abort, so it cannot be.
But a connection with a login was dated only after the login's last answer had left, and its client can write and abort while the broker stands still there.

**Fix.** A write carries moments of the node's clock, and no ages. A connection is dated before its login begins.

**Cost.** None. These times are neither stored nor sent.

**Tests.** `test_late_offsets_of_an_aborted_transaction_are_not_committed_with_the_next` has a case that delays the request within the broker. Without the fix it failed three times in three, and the plain case once.
`a_write_may_have_been_sent_at_any_time_since_its_login_began` covers the login.

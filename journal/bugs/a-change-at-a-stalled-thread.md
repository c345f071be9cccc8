# A change that lay at a stalled thread, with more behind it

**How it showed.** A broker's client threads were held for 200 ms, with a shorter retention in a socket. Its client gave up, had a longer one set elsewhere, and then sent another request on the first connection. The thread woke, and set the shorter one.

**Cause.** The kernel dates only a socket's last bytes, and those came when the broker had the later change already. [The watch for short pauses](a-change-given-up-within-a-second.md) was one for the whole process, and did not change a request's date.

**Fix.** Each client thread now has that watch, and notes the catalog's version at every look. A pause of over 40 ms shows for the next five looks. A change that is found then, with bytes behind it, gets the version from before the pause.
But it is never dated before the last answer on its connection to a change, Metadata or ApiVersions, if nothing lay unread at that answer.

**Tests.** `test_a_change_that_gets_more_behind_it_while_its_thread_stalls_does_not_undo_a_later_one`, and `a_short_pause_shows_at_once_and_for_a_few_looks`.

**A connection that moved got past that.** A thread that stalls at work passes for a swamped one, and hands its connections to threads that have had no pause. With one of four threads held so, the shorter retention was set in 4 of 6 tries.
Now only a produce or a consumer's request moves a connection while a pause shows, and it was set in none. The tests are `a_change_is_dated_before_the_pause_also_if_its_connection_is_due_at_another_thread` and, for the last answer, `a_change_is_never_dated_before_an_answer_that_its_client_waited_for`.

**What was tried first.** Each of three brokers was stopped for 50 ms about three times a second, while honest clients changed settings at one of them. These got 41:

| rule | requests of over 4 KB | changes with a request behind them |
|---|---|---|
| As before. | 0 of 1,309 | 0 of 806 |
| Date it before the pause if it is long, or has bytes behind it. | 132 of 1,381 | 58 of 845 |
| Only if it has bytes behind it, which the kernel says of a long one (`FIONREAD`). | 0 of 1,468 | 64 of 855 |
| The same, but never before its connection's last answer. This was kept. | 0 of 822 | 0 of 695 |

**Cost.** Availability. A change with a request behind it gets 41 if its subject was changed through another connection during such a pause or just after it, even if that was acknowledged first.
A client that did only that, with those stops, was refused 86 times in 413, and before never in 371. On two cores that the brokers shared with 48 busy loops, none of about 2,100 tries of eight kinds was refused, before or after.
librdkafka hands that 41 to its caller. With those stops, two admin clients that took turns to alter a topic, each with a DescribeConfigs right behind, got it 61 times in 940. One that so altered a topic that another had just created got it 23 times in 207.
Neither did before, nor without the stops. Nor did a single client, even one that four threads shared. The fix stays, since the bug deleted records.
A client thread that watches for pauses wakes a hundred times a second, which took about 0.004 of a core for each on a busy virtual machine. Those answers take one more system call, which was not measured.

## In a stall of under 40 ms

**How it showed.** The same, with a stall of 6 ms, which no watch noticed. By reading, so it was after a longer one if a produce took the change to another thread, if TLS hid the bytes behind a long one, or if slow requests ahead of it outlasted the five looks.

**Cause.** The date depended on noticing a pause.

**Fix.** It no longer does. A new version of the catalog wakes each client thread, which looks at its sockets and only then counts that version (`broker/read_through.rs`).
A connection that gets bytes notes the version that its thread has counted, and keeps it until it is empty again, on whichever thread. A change with bytes behind it gets that version, and so does a long one under TLS.
The watch for short pauses is left only for [changes that delete nothing](a-change-given-up-within-a-second.md).

**Test.** `test_a_change_that_gets_more_behind_it_while_its_thread_stalls_does_not_undo_a_later_one`. With stalls of about 3 ms, none of 450 rounds undid the later change. The three ways that were found by reading have no test of their own.

**Cost.** Each client thread wakes for each new view, which was not measured. A change that would delete, and has a request behind it, gets 41 if its subject changed through another connection and its thread has not run since.
On a busy machine, two connections took turns to shorten a retention, each with a request behind. At one broker none of 1,200 was refused. At two brokers 45% were, and 39% before, since one is behind the other.
Two librdkafka admin clients that did so were never refused. Until a change's answer waited for its thread's look, 21 of 600 were refused at one broker.

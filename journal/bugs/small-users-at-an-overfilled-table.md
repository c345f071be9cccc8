# Small users shut a newcomer out of an overfilled table of producers

**Who found it.** The table's author [knew of it](../one-table-of-producers.md#shares), and an independent tester showed it on a real broker.

**How it showed.** 1,200 users had eight rows each, and the table's limit was lowered below that. A user who had no row at all then waited for up to ten minutes.

**Cause.** An eighth of the table is kept for users who have few rows. "Few" was a sixty-fourth of the table, so those users had used it up.

**Fix.** The same rule now holds at every scale. Users who have a quarter as many rows have a reserve a quarter as large, and so on. Only their own rows count against each.
It needs no state, so a change of leader opens no new room. To give each new leader an eighth above what it finds was rejected, since that has no bound.

**Tests.** `a_table_that_small_users_have_overfilled_admits_smaller_ones_within_a_bound`, `test_a_small_users_new_producer_is_admitted_to_a_table_that_small_users_have_overfilled`.

**Cost.** An overfilled table can grow by a sixth of its limit, where it could grow by an eighth.

**What is left.** No bounded table that forgets nobody can admit any number of users. And users are counted in a sketch of twice 4,096 counters.
Among 1,200 users, one newcomer in fifteen shares both of its counters and is taken for as large as those others. Among 4,000, two in five are.

# One user could take the guard for KafkaJS's seeks from the others

**How it showed.** In review, and then in a unit test. After one user had committed backward 65,536 times in a minute, another's seek back was not remembered beyond its connection.
If that broke before the question, KafkaJS would be given the higher offset, and skip what it meant to read again.

**Cause.** All users shared one table, and a rewind that found it full was dropped.

**Fix.** When the table has 80,000, the user who holds most loses all its own, and every question that could follow one is refused to that user for a minute.
At first a user could hold seven times what the others had left. But a handful of users then left nothing, and one backward commit had another's monitors refused.

**Tests.** `one_users_rewinds_leave_room_for_those_of_another`, `the_rewinds_of_several_users_together_leave_room_for_those_of_another`, `a_rewind_that_found_no_room_is_not_taken_for_none`.

**Cost.** After 80,000 backward commits in a minute, that user's KafkaJS monitors get errors for a minute, and so do its consumers that reconnect and ask before they join again.

# One user took every fetch session

**How it showed.** One user's idle connections held all of a thread's memory for fetch sessions, and every other consumer had to send its whole list in each fetch. That needs no ACL.

**Cause.** Sessions were first come, first served.

**Fix.** As with a thread's other memory, a user's sessions may take seven times what they leave.

**Test.** `one_users_sessions_leave_room_for_those_of_another`.

**Cost.** One user has 56 MiB of the 64.

# Pending offsets that took all the groups' room

**Found by** the independent tester of guards.

**How it showed.** A user held offsets of many new groups pending, filled its share, and committed. Other users' groups were refused, and their deleted ones were purged.

**Cause.** Each commit was judged against published offsets alone, and publishing has no limit.

**Fix.** Pending offsets reserve, in their user's share, the weight and the count that they would take as new groups.

**Tests.** `pending_offsets_count_against_their_users_share`.

**Cost.** They reserve that even where they only replace offsets, so a user near its limit is refused growth a little sooner. It waits for cluster version 6.

# Answers to deletions outlived their connections, without bound

**How it showed.** A user deleted 2,000 groups, reset its connection, and created them again. It then asked for their deletion on one new connection after another, and reset each.
Every one was refused as a possible repeat. With one connection at a time, the broker grew by 114 MB in 20 s, at a steady rate.

**Cause.** The broker keeps each answer to a deletion for two minutes, to tell the log afterwards that no repeat can come. Nobody was charged for that.

**Fix.** They are charged to the user [like a connection's tables](tables-that-were-not-charged.md). Without room they are not kept. The log then goes on refusing repeats, as it does when a broker dies.
The same attack now stops at 80 MB.

At first they were never taken back. So a few users could fill the budget together, and then nobody else's answers were kept, which refused its next deletion of each name. A deleted user's stayed too.
Now only a user who holds most is refused room, and it loses answers within 3 s when it is over its share. So does a deleted user.

**Tests.** `answers_to_deletions_are_kept_only_while_their_user_has_room`, `users_who_fill_the_budget_with_answers_together_give_way_to_another`, `answers_to_deletions_are_not_kept_for_a_deleted_user`.

**Cost.** A user with 56 MiB of such answers, which takes about 25,000 requests in two minutes, cannot delete a name for a second time until some have expired.
A user that is deleted and created again can be refused once for each name that it deleted in its last two minutes.

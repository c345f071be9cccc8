# Answers to deletions outlived their connections, without bound

**How it showed.** A user deleted 2,000 groups, reset its connection, and created them again. It then asked for their deletion on one new connection after another, and reset each.
Every one was refused as a possible repeat. With one connection at a time, the broker grew by 114 MB in 20 s, at a steady rate.

**Cause.** The broker keeps each answer to a deletion for two minutes, to tell the log afterwards that no repeat can come. Nobody was charged for that.

**Fix.** They are charged to the user [like a connection's tables](tables-that-were-not-charged.md). Without room they are not kept. The log then goes on refusing repeats, as it does when a broker dies.
The same attack now stops at 80 MB.

**Test.** `answers_to_deletions_are_kept_only_while_their_user_has_room`.

**Cost.** A user with 56 MiB of such answers, which takes about 25,000 requests in two minutes, cannot delete a name for a second time until some have expired.

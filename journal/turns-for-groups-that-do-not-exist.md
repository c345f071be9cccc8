# One user took nearly every turn of a shard's group queue

**How it showed.** On 300 connections, a user sent LeaveGroup with 4,096 members, each for another group that did not exist. Another user's group of 20 had not formed after 25 s.

**Cause.** Costly requests wait in their group's owner's line. These had no owner, so each name got a line of its own.

**Fix.** Requests that neither find a group nor can begin one share one line. Little that is honest waits there, and a user can have only
[32 MiB of each kind decoded](memory-that-was-not-charged.md), which is sixteen of these. Where nobody logs in, each real group still has its own line.

**Cost.** During such a flood, a look at a group that does not exist waits behind it.

**Tests.** `test_one_users_flood_of_leaves_lets_another_users_group_form`; `requests_about_groups_that_do_not_exist_get_one_turn_between_them`.

# One user took nearly every turn of a shard's group queue

**How it showed.** On 300 connections, a user sent LeaveGroup with 4,096 members, each for another group that did not exist. Another user's group of 20 had not formed after 25 s.

**Cause.** Costly requests wait in their group's owner's line. These had no owner, so each name got a line of its own.

**Fix.** Every request carries its user to the coordinator, and waits in that user's line. A line for all absent groups would not do: the flood would stand before
others' requests there, and in the line of any owner whose group it may describe. Where nobody logs in, each real group still has its own line, and an address stands for the user.

**Cost.** A user's name is copied for each request.

**Tests.** `test_one_users_flood_of_leaves_lets_another_users_group_form`; `requests_about_groups_that_do_not_exist_get_one_turn_between_them`; `a_flood_keeps_no_other_user_waiting_whichever_group_it_names`.

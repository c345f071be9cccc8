# Partly open: a group that never used a transaction held back trims after a revival

**Found by** the independent tester of [the fix for trims up to a lost commit](a-trim-up-to-a-lost-commit.md).

**How it showed.** Transactions were on, but nobody used them. A librdkafka member had committed offset 3, and committed no more. After a revival, `weir topic trim --before=8` failed for four topics of four, and said to ask again in a few minutes.

**Cause.** After a disaster, every group holds trims at its offsets while it has a member from before, unless a member commits outside a transaction. So waiting does not help.

**Why the hold stays.** A group that turned to transactions just before the disaster, and lost all those commits, looks like this one. Its application may trim up to a lost commit, and so lose its output.
A group on a shard that lost nothing might be told apart. That was not tried, since a mistake there loses records, and the hold loses none.

**Fix.** Only the advice is mended. `weir topic trim` says to restart the consumers of each group that is behind the trim. It does not name the group, since DeleteRecords answers with a code alone.

**Tests.** `test_a_trim_that_is_held_back_names_its_cause` failed without the advice. A second test was expected to fail. Every restore now holds trims until the operator lifts the hold, so that test has become `test_a_plain_groups_member_holds_no_trim_once_the_hold_of_a_restore_is_lifted`.

**That advice misses a case,** which the independent tester of the fix found. A missing offset counts as 0, so a group that shows no lag can hold a trim in a partition where it never committed. The known issues say to restart each group that has any offset in the topic. The command's message still names only those that are behind.

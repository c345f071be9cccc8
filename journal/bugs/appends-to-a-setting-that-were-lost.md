# APPENDs to a setting that were lost

**How it showed.** Eight clients appended to one list setting at once. All succeeded, and some items were missing.

**Cause.** The broker read the list from its own view, and proposed the whole new list.

**Fix.** The command is rejected if the topic's settings have changed since that view. The broker then works the list out again, for up to a second.

**Test.** `test_two_appends_that_succeed_both_count`.

**Cost.** It waits for cluster version 4. Concurrent changes to one topic's settings take a round each, and get 41 if that lasts too long.

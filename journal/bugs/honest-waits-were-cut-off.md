# Honest wide fetches were still cut off

**How it showed.** Under one login, 300 consumers each waited 5 s on 4,000 idle partitions. A few were cut off, even after [waiting fetches left room](wide-fetches-at-the-share.md).

**Causes.** Those that had no room to wait looked at the shards together, and so reached the share for a moment. Any that had waited 3 s by then was taken to sit on memory.
A fetch whose frame had overdrawn kept the overdraft while it waited. And room went to the oldest connection, so the youngest could wait for it until they were cut off.

**Fix.** A fetch that was let wait gives up its overdraft, and is cut off only if another user lacks room. That does not hold if its connection holds more in frames than the fetch is charged. Room goes to whoever has waited longest.

**Test.** `none_that_was_let_wait_is_cut_off_because_the_others_look`.

**Cost.** A user's waiting fetches may keep 192 MiB of a thread for their 30 s, while every other user has room.

# A start on a full Btrfs erased the mark

**How it showed.** A broker that was started on a full Btrfs ended with "a write could not be made durable". Once there was room it needed every other voter.

**Cause.** A start's first write did not wait for space, and took ENOSPC for a failed sync.

**Fix.** Every write waits for space, and says so once. Nothing counts on that write yet, so the mark stays, also if the process is killed meanwhile.

**Cost.** Such a start waits with its ports closed, where it used to end.

**Test.** `test_a_start_on_a_full_file_system_does_not_cost_the_mark`.

# A pause in the tests that returned too early

**How it showed.** `test_a_stop_without_the_bucket_ends_and_keeps_the_mark` failed one time in three on busy cores. The bucket that
it had paused still stored the broker's proof, 2 ms later, so the broker rightly gave up its mark.

**Cause.** `Process.pause` returned once SIGSTOP was sent. One thread takes that signal and then stops the others, so they run until it has had a turn.

**Fix.** It waits until every thread is stopped. A first try asked `ps`, and so spread out by 150 ms the pauses that tests make "at once": `pause_all` signals all, and then waits. The broker did not change, nor did any test's limits.

**Test.** The one above, in `tests/recovery/test_reboots.py`.

# A founding that was run again

**How it showed.** `weir found --shards 3` was killed, its claim was stored late, and `weir found --shards 6` said "Founded". That cluster never sealed.
Also, the losers of several `weir found --if-unused` at once exited with 1, and so did a run after one that was killed at its very end.

**Cause.** The second run keeps the first one's cluster id, and compared only that. So the disk got one founding, and the archive another. A bucket that was taken after the first look counted as a failure.

**Fix.** A cluster always begins from the founding that the bucket holds, and the command says if that differs. A bucket that is taken is treated alike at every step. A disk that began to claim this bucket, and holds a log, is done.

**Test.** `test_a_founding_that_is_run_again_can_be_restored`, `test_the_loser_of_two_foundings_at_once_succeeds_with_if_unused`, and `test_a_founding_that_was_killed_at_its_very_end_is_done`.

**Cost.** None.

# A move that waited for a cut

**How it showed.** At 0204a09d, in `weir-sim replay 31 --reshaping --survivors`, a move never ended.

**Cause.** An arrival is told to the catalog once a cut after it is sealed. A leader whose log was filling proposed none, since it would soon cut anyway. But the log drained by earlier cuts, and the shard was idle from then on.

**Fix.** The leader proposes that cut once its log has room.

**Test.** `a_move_into_a_log_that_is_filling_ends_though_the_shard_is_idle_once_it_has_drained`. That seed passes at that commit with this change alone, and runs another way by now.

**Cost.** A move into a log that is filling counts as under way until that has drained. Its partition is served meanwhile.

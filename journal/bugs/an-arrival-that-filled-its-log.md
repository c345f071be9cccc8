# An arrival filled its log, and was not cut

**How it showed.** A target's disk filled just after a hand-over. The producers still fitted in its log, but the shard then refused records for about 40 s.

**Cause.** Their entry filled the log beyond the limit for records. The cut that follows an arrival would have let it go, but that waited for the log to be less full.

**Fix.** It waits only if a range is being sealed.

**Test.** `a_partition_outlasts_a_target_whose_disk_fills_just_after_the_hand_over`.

**Cost.** None. Producers that [do not fit at all](a-hand-over-that-never-fits.md) still wait for room.

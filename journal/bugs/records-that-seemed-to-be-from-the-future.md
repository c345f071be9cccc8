# A clock that was behind had good records blamed for being ahead

**How it showed.** The simulator began to demand a status without troubles at the end, and seeds with wrong clocks failed. The status said that the first record
of every partition "is dated 8759 hours ahead", and advised to delete it with `weir topic trim`. Three real brokers said so too, with one down and one a day behind.

**Cause.** The alarm went by the time that retention goes by. That errs toward the past on purpose: it is the earlier of two clocks, and for an hour
after a clock has been put forward it is the time from before. For this alarm that is the wrong side.

**Fix.** The alarm goes by the middle clock, and takes the later of two, and the later side of a jump. No one clock that is behind can raise it.

**Tests.** `test_a_clock_that_is_behind_gets_no_record_blamed_for_being_ahead`, and `no_one_clock_expires_a_record_early_or_dates_it_back`. Every simulated run checks it.

**Cost.** While only two clocks are heard and one is far ahead, a record that really is from the future is not named. That clock is.

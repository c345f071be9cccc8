# Settings that cannot work were accepted

**How it showed.** A `seal.interval` of billions of years aborted the broker. A `cold.bandwidth` of 0 and a `kafka.advertise` of any length were taken.

**Cause.** Nothing bounded them, and a sum of durations overflowed.

**Fix.** Every duration is at most [a billion years](durations-that-mean-never.md), and those under `tuning` one year. `cold.bandwidth` is at least 1KB. An advertised host and a rack have 255 bytes at most.

**Cost.** A broker with such a setting no longer starts, and says which it is.

**Test.** `test_a_long_seal_interval_is_refused_or_works` and `test_a_setting_that_cannot_work_is_refused_by_name`.

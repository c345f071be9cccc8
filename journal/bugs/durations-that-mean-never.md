# A duration that meant "never" stopped an upgrade

**How it showed.** A broker with `repair.after=999y` ran at cluster version 3, and did not start once [durations were bounded](settings-that-cannot-work.md).

**Cause.** The bound was 100 years, far below what overflows.

**Fix.** Outside `tuning` it is a billion years. Adding one to the time saturates.

**Cost.** None.

**Test.** `test_a_duration_that_is_meant_as_never_works`.

# A clock that had drifted vouched for itself

**Found by** the independent tester of the operator's tools.

**How it showed.** One clock of three drifted until it was 920 s behind and the bucket refused it. Its broker dated records by it, and retention took them 11 s later.

**Cause.** When the bucket refused a clock, the time without its jump overruled everything else. Without a jump, that was the very time that the bucket refused.

**Fix.** The witnesses have one order. Most clocks come first. Then comes the time without a jump, if there was one of a minute or more. If the bucket refuses the clock and neither gives a time, no record is dated.

**Test.** `a_clock_that_has_drifted_until_the_bucket_refuses_it_dates_nothing`.

**Cost.** If the bucket's own clock goes wrong, batches that need a date get a retriable error until it is right.

# A rightly dated record seemed too old, though every clock was right

**Found by** the independent tester of fixes. It was a regression of [doubting a clock that the bucket shares](a-bucket-that-shared-a-clock-that-was-behind.md).

**How it showed.** The brokers and their bucket ran two hours ahead, and were stopped, set right and started. `LogAppendTime` stayed two hours ahead.
A topic whose `message.timestamp.before.max.ms` was an hour refused rightly dated records with INVALID_TIMESTAMP, which no client retries.

**Cause.** A broker cannot tell that correction from a clock that was wrongly set back. So it dates by the later time for an hour, and it judged a record's age by that time too.

**Fix.** Where the time that dates records is a minute or more ahead of what most clocks show, that limit is widened by the difference.

**What was rejected,** by reasoning.

- To undo the earlier fix. That would expire acknowledged records early, by as much as the clock was wrong. A date that is ahead only keeps one for longer.
- To judge by the time that retention uses. That lags by the length of any plain stop, so the limit would be loose after each.

**Tests.** `test_a_rightly_dated_record_is_taken_after_a_shared_clock_was_set_right_in_a_stop`, `dates_may_be_ahead_after_a_clock_was_set_back_but_not_after_a_plain_stop`.

**Cost.** If the earlier time is the wrong one, the topic takes records that are too old by as much, for as long as the two differ. That includes one of only two clocks that are heard.

**What is left.** The dates are still ahead, and the status does not say so. No fix was tried, since to date by one time and age by the other would change what is stored.
`test_records_are_dated_by_a_shared_clock_that_was_set_right_in_a_stop` is expected to fail. That it ends after an hour was read in the code, and not waited for.

**A regression.** The independent tester of this fix stopped one broker of three and put another's clock a day ahead. That broker took records that were 22 hours old, under a limit of an hour. `for_records` had already left the jump out, and the limit was widened by it too, so it counted twice. `ClusterTime::doubt_of` now takes off what was left out. The test is `a_date_that_leaves_out_a_jump_is_not_doubted_for_it`. The tester also saw that the limit is looser while one clock of one or two is behind, even one that the bucket refuses. That follows from this fix's rule, and docs/settings.md says so.

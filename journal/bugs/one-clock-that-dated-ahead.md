# One clock that dated ahead

**Found by** the independent tester of sealing.

**How it showed.** A clock was a year ahead for seconds. A deletion or a record's arrival got that date, which stopped all later purges, or the partition's retention.

**Cause.** Dates took the later of two clocks, even one that the others contradicted. Purges stopped at the first deletion that was not due.

**Fix.** Among three clocks or more, one that is a minute ahead dates no record. A deletion is not dated while the middle clocks disagree. Purges pass over a deletion that is not due.
Dating a deletion again would have changed how a log is applied, and is not needed if the wrong date is never given.

**Cost.** A deletion's day begins only once the clocks agree, or a third is heard.

**Tests.** `test_a_clock_that_was_ahead_at_a_deletion_holds_up_no_purge`, `one_clock_that_is_ahead_dates_no_record_among_three_and_no_deletion_among_two`.

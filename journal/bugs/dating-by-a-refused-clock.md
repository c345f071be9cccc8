# Dating by a clock that the bucket refuses

**Found by** the independent tester of sealing.

**How it showed.** A single broker started a day behind, stamped new records with that time, and deleted them once its clock was right.

**Cause.** Purges asked the bucket as a witness. The dating of records did not.

**Fix.** If the bucket refuses a clock that it has never accepted in this process, and no majority of other clocks overrules that clock, a batch that the broker would have to date gets a retriable error.
If the clock jumped after it was accepted, the time without the jump is used. Until the bucket's first answer, a record is dated no earlier than [the time that the last process noted](a-jump-that-a-restart-made-count.md).

**Cost.** Such a broker takes no records for `LogAppendTime` topics, and no undated ones, until its clock is set.

**Tests.** `test_a_lone_broker_dates_no_record_by_a_time_that_the_bucket_refuses`, `nothing_is_dated_or_expired_by_a_time_that_the_bucket_refuses`.

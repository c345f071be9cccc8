# A clock that was set right during a stop was not believed

**Found by** the independent tester of fixes.

**How it showed.** A single broker ran 14 minutes ahead, was stopped, set right and started. For an hour it dated records by the old time, and refused rightly dated ones where `message.timestamp.before.max.ms` was short.

**Cause.** [The time that the last process noted](a-jump-that-a-restart-made-count.md) counted as a possible time for the whole hour of doubt, and records are dated by the latest possible time.

**Fix.** A clock that starts behind that time is believed as soon as the bucket accepts it. That earlier time is then noted, so a later step forward is doubted for an hour again.

**Tests.** `test_a_lone_broker_whose_clock_was_set_right_in_a_stop_dates_records_by_it`, `a_clock_that_was_set_back_in_a_stop_dates_records_once_the_bucket_accepts_it`.

**Cost.** A single broker cannot tell a clock that was set right from one that was set wrong by less than the 15 minutes that the bucket allows. It dates records by either, as the released build does, and they age from that date.

# A bucket that shared a wrong clock vouched for it

**Found by** the developer who asked whether [believing a clock that was set back](a-clock-that-was-set-right-in-a-stop.md) can expire anything early.

**How it showed.** A single broker and its bucket were restarted a day behind, as on one machine. The broker dated records a day back. A unit test showed that they, and deletions, seem a day too old once the corrected clock is believed.

**Cause.** The rule took the bucket's acceptance for proof that the clock is within 15 minutes. A bucket that shares the clock accepts any time.

**Fix.** A true witness cannot have accepted two times that are over 30 minutes apart. So a clock that starts further behind is doubted for the hour, like any jump.

**Tests.** `test_a_bucket_that_shares_a_clock_which_was_set_back_gets_no_record_dated_by_it`, `a_bucket_that_shares_a_clock_which_was_set_back_in_a_stop_makes_nothing_expire_early`.

**Cost.** If such a shared clock was far ahead, and is set right in a stop, records are dated ahead for another hour. At first that also [had rightly dated records refused](a-right-record-that-seemed-too-old.md).

**What is left.** A step back of up to 30 minutes is still believed, so what is dated until its correction expires that much early. `a_lone_clock_that_was_set_back_by_minutes_in_a_stop_makes_nothing_expire_early` is expected to fail.
To doubt it too was the earlier rule, which refused rightly dated records. To date by one time and age by the other would change what is stored, and was not tried.

**What is not affected,** by reading. Producers and offsets expire by their shard's uptime. One such clock among several is overruled by the middle one. The step forward that follows is doubted for its hour.

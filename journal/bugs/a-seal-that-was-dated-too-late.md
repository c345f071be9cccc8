# A seal was dated too late

**How it showed.** Once, the independent tester of the operator's tools saw a restore skip a record that had been acknowledged up to 5 ms before the time that the restore gave.

**Cause.** A seal's age was counted to the beginning of a turn, and taken from the wall clock as read after that turn. So a stall between the two made the time later by as much, and rounding added up to a millisecond.

**Fix.** The driver counts the wall clock back to the turn's beginning, and rounds early (`broker/clock.rs`).

**Test.** `a_turn_that_stood_still_is_dated_by_its_beginning` tests the clock alone. No test stalls a real broker within the one turn that starts an upload.

**Cost.** A restore's times are 2 ms earlier.

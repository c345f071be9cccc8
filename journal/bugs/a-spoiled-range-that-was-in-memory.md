# A spoiled range that was still in memory

**Who found it.** A full run of the tests on a busy machine.

**How it showed.** `test_no_record_is_acknowledged_behind_an_entry_that_neither_a_disk_nor_the_leaders_memory_has` waited in vain for the advice to revive. The broker had sealed all 200,001 records, and `weir verify` found them whole.

**Cause.** The test was wrong. It took a leader to keep only the two ends of a backlog in memory. But a range that has just closed cannot be dropped, so another goes in its place, and timing decides which range of the middle stays.
The objects' names showed that the spoiled range, the sixth, had been uploaded third.

**Fix.** The test spoils three ranges of the middle, which is more than the budget can hold. Its assertions are the same.

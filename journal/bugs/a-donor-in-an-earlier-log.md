# A donor in an earlier log

The independent tester of earlier leads found it. After a restore from a copy, a shard's groups had no offsets if a growth or a revival had come while the copy was made.

**Cause.** The copy had the shard's older checkpoint, but `find_donors` listed only the generation and incarnation of the one that was missing.

**Fix.** It also lists each earlier log that a recent seal or snapshot names, up to where that log's recorded history ends. That costs more listings in such a restore, and changes no format.

**Test.** `a_donor_is_found_in_the_log_before_a_disaster_but_not_beyond_that_logs_end`.

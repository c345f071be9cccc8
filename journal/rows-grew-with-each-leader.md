# Rows grew with each leader

The independent tester of producers found it. With a small log and a large table of producers, a dozen restarts of the leader within ten minutes stopped the shard.

**Cause.** Admission bounds the number of rows. But each row kept five batches for each of up to 32 earlier leaders, so the checkpoint could outgrow the log.

**Fix.** From cluster version 6 the leader logs how many earlier leaders a row keeps. That falls from 32 to 3 as the table fills, so they take about three times the rows' room at most.
Admitting by bytes would not have helped, since the rows that grow are admitted already.

**Test.** `in_a_large_table_a_row_stops_growing_with_changes_of_leader_and_no_retry_is_stored_again`.

**Cost.** In a table that is over half full, a retry of a batch from four or more leaders ago is refused, where it used to get its offset. Such a copy from KafkaJS is stored again, as it is after the retry window.

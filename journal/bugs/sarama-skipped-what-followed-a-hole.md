# sarama skipped the records that followed a hole

**Found by** the independent tester of clients.

**How it showed.** A group had read everything before a restore. Retention took those records, and new ones came while its consumer was stopped. sarama then began at the newest offset, and read none of them.

**Cause.** The log start had gone to the hole's end, and the group's offset was the hole's beginning. A fetch there is led across. But sarama first compares its offset with the earliest one, and resets if it is lower.

**Fix.** sarama is given the hole's beginning as the earliest offset, until a record beyond the hole has gone. Both offsets lead to the same record.
To give that to every client would make tools count the hole as records, and contradict a DeleteRecords to its end. To hold retention back would not help after such a DeleteRecords.

**Test.** `sarama_is_told_an_earliest_offset_before_the_hole_that_ends_at_the_log_start`.

**Cost.** A monitor that is built on sarama counts the hole as records for that long.

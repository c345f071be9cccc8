# A consumer with one busy partition got nothing from its sealed ones

**How it showed.** While others replayed, kafka-python got no batch of a sealed partition in 30 s, and no error. Without its busy partition it got its share.

**Cause.** A fetch that has any record returns at once. The cold reader took its consumer for away, which ranks behind all who wait, for as long as any do.

**Fix.** A consumer that holds no extent, and has been asking for 250 ms, is not put back. It gets one GET in its turn, as if it waited. Slow groups with many partitions, for which that rank was made, still give way.
Without the second condition they did not: `groups_that_come_back_rarely_do_not_hold_up_a_fast_one` took 6.7 s for 2.

**Cost.** Such a consumer takes its share from those that replay.

**Test.** `test_a_sealed_partition_is_served_beside_a_busy_one_while_others_replay`.

# Many small users all counted as light

**Who found it.** The independent tester of overload.

**How it showed.** Sixty client ids each offered 330 kB/s to a bucket that took 5 MB/s. A user who sent 2 kB/s waited 1.2 to 1.7 s at the median.

**Cause.** Nobody under 1 MB/s was ever heavy, however much such users sent together. So all shared the light line, which is first come, first served.

**Fix.** The floor is now on the sum. The light together have half of a broker's traffic, or 100 kB/s if that is more. The same user now waited 1 ms at the median, and 3 ms at most.
That makes far more users heavy, and batches of different lines could not share [a frame](../a-shard-that-only-orders.md). So while all that waits fits in one entry, and the log is at most half full,
a leader queues every batch as light, and small runs of different users share their frames. A mode that lifts the floor only while producers are held back was not built, since the accounts would have to guess at the shards' state.

**Tests.** `test_a_tiny_user_goes_before_many_who_each_send_a_hundred_times_as_much`, `many_small_users_are_heavy_beside_a_tiny_one_however_narrow_the_bucket_is` and `users_take_turns_only_beyond_one_entry_or_when_the_log_is_short_of_room`.

**Cost.** A light batch may wait for one entry of heavy ones. A follower that passes on the writes of many small users sends a block for each line, where it sent one. That was not measured.

# A slow consumer got one range for each fetch

**How it showed.** The independent tester of reads found it. A Java consumer that polled less often than its shard sealed fell behind without end. It keeps up on Kafka.

**Cause.** A read ends with its range, and a fetch was answered as soon as it had its `fetch.min.bytes`. A new cursor wanted one extent, and an older one read ahead by half a second, however slow the bucket was.

**Fix.** A fetch goes on until it has all that exists or fits, for at most a quarter of the time that its consumer was away, and 3 s at most. It tells the cold reader so, which downloads those extents side by side. The fetch's own wait would not do as the limit: it is 500 ms by default, and a GET may take 2 s. Nor would a fixed hold, which lets a cold partition hold up a quick consumer's live ones. A cursor also reads ahead by three times its longest wait.

**Test.** `a_slow_consumers_response_is_filled_across_ranges_and_beside_a_live_partition`, `the_extents_that_fill_a_fetch_are_downloaded_side_by_side`, `a_slow_bucket_is_read_so_far_ahead_that_a_steady_consumer_stops_waiting`

**Cost.** While the bucket is down, a slow consumer that has a sealed backlog reads its other partitions up to a fifth more slowly. Records that wait for the rest are copied once. Behind a slow bucket, reading ahead reaches its half of the memory sooner.

**A mistake in that fix.** Nothing counted those copies against `cold.memory`, and the cold reader used the memory of the originals again at once. So 200 replays made a broker grow by 136 to 181 MB, where 128 were allowed. The copies now have a sixteenth of `cold.memory`, and a fetch that finds no room there is answered with what it has. The test is `sealed_records_wait_for_the_rest_only_within_their_part_of_cold_memory`.

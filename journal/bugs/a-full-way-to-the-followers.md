# While only the way to the followers was full, consumers timed out and uploads got 2 MB/s

**Who found it.** It was a known issue for a hot partition's consumers. The independent tester of links found the timeouts and the uploads.

**How it showed.** The way to each follower carried 4 or 5 MB/s, and all else had no limit. Readers got a third of what was written, sarama's groups rebalanced, and nothing was sealed after 159 s.

**Cause.** Unsent bytes to two peers were taken for a full link. Fetches were then held to the rate of replication and uploads to their floor, although that drained neither socket.

**Fix.** That sign now only sends the tail's answers through [the send window](../one-send-window.md), which holds nothing back where bytes are acknowledged at once. Uploads ignore it. While others wait, an answer is cut to a megabyte or to what the window sends in 50 ms.

**Tests.** `replays_fill_a_link_of_any_speed_and_keep_its_queue_short`, and `a_reader_without_a_turn_is_told_of_no_partition_within_a_second_and_keeps_its_place`.

# Consumers at the tail fell ever further behind on links that had room for them

**Who found it.** The independent tester of links.

**How it showed.** Seven groups, replication and uploads needed 20 of each link's 24 MB/s. After a minute the groups were 9 to 30 s behind.

**Cause.** An upload's burst gave the sign of a full link. Fetches then fell to the rate of replication, which left the link half empty for seconds, and their catching up gave the sign again.

**Fix.** There is no rate any more. Uploads and lagging readers go through [one send window](../one-send-window.md), which leaves no part of a link unused. In the tester's case the groups now end 0.1 s behind.

**Test.** `replays_fill_a_link_of_any_speed_and_keep_its_queue_short` holds the window to that.

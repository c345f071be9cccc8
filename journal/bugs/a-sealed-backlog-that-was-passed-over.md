# A sealed backlog was passed over for good

**How it showed.** The independent tester of reads found it. A consumer that polled once a minute got nothing of a sealed backlog while another partition had records.

**Cause.** Each fetch began a download and left with the other records. The download was dropped after 55 s, before the next fetch.

**Fix.** Such a fetch now [waits to fill its response](one-range-for-each-fetch.md). What comes too late even for that is kept for five minutes, while less than a quarter of the memory is pinned.

**Test.** `what_a_consumer_was_left_waiting_for_is_kept_for_minutes_but_not_for_ever`

**Cost.** A consumer that leaves for good in the middle of a read holds its extents for five minutes, unless others need the memory.

# Wide fetches that waited starved their user's other consumers

**How it showed.** Under one login and on one thread, 300 consumers each waited on 4,000 idle partitions. Five more, whose partitions had a batch of 300 KB, got it 7 times in 10 s, and 39 connections were cut off. All were honest.

**Cause.** Since [memory is charged](memory-that-was-not-charged.md), each such fetch holds 1 MB while it waits. They took the whole share, and whatever was given back went to the next at once.
So every answer found its user at the share, and kept only 16 KiB of records. And whoever had waited 3 s for room was taken to sit on memory.

**Fix.** A wide fetch waits at the shards only while its user holds less than three times what is left. Otherwise it sleeps uncharged for up to 250 ms, looks once, and is answered.
An answer's room is judged without what its own request is about to give back. The five now get the batch 145 times, and nobody is cut off.

**Test.** `wide_fetches_that_wait_beyond_their_users_share_starve_none_that_has_records`.

**Cost.** Beyond about 190 such fetches on a thread, the others poll four times a second. If hundreds arrive in one instant the share is still reached for a moment, which [used to cut off a few that waited](honest-waits-were-cut-off.md).

# One connection stopped every read of history on a broker

**How it showed.** A connection fetched 100 bytes from each of 560 sealed partitions, and asked for the same again every 2 s. It held 528 extents of 1 MB,
and another consumer got nothing for as long as that went on.

**Cause.** A claim on an extent ended only when it had been served to its end, or its cursor had not been asked for 10 s. Nothing took one back.

**Fix.** Once a second, if a download has lacked memory, the cursors are closed that stand inside an extent which arrived over 5 s ago. The extent stays in the cache until its room is needed.
The age is the extent's, and not the cursor's or the consumer's, since those can be had anew for nothing. So to keep memory, a client must keep downloading, and wait in line for that like any other.

That alone let others wait 6 s for each download, and gave a turn to each connection. So users now take turns (`cold/schedule/line.rs`). With less than an eighth of the memory unpinned,
a user who has claimed more than is left gets no download. With less than a sixteenth, it keeps no claim on what it is served from the cache.

**Cost.** One user's downloads have an eighth less memory. While cold memory is short, a consumer that takes over 5 s for one extent may download it again. Clients that share the attacker's login, or its address where nobody logs in, can wait for about 6 s for each download.

**Tests.** `test_one_slow_reader_does_not_keep_all_of_cold_memory`; `readers_that_sip_at_their_extents_for_ever_do_not_keep_another_out`; `a_user_who_sips_on_many_connections_keeps_no_other_user_waiting`.
`sips` joins the test that runs every attack at once, in which another user then reads from the bucket.

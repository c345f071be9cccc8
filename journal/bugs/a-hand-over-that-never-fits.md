# Producers that fitted in no log stopped their partition

**How it showed.** With a log of 1 MiB, a partition stayed down for good in the middle of its move, in three ways. With 8,000 producers the catalog had no room for the hand-over.
With 2,000 and 24 shards, or 6,000 and a short disk, the catalog took it and the target had no room for the assignment. That shard then took no other assignment either.

**Cause.** Any move could take 8,192 producers along, whatever the logs had room for. Nothing gave up a hand-over, and after one no move can be cancelled.

**Fix.** A shard's leader announces its quota, which a short disk lowers. The source cancels the move if the producers would take more than half of the target's, shared among all that move there.
It also proposes to cancel once the catalog has not taken the hand-over for 10 s. The catalog accepts only the first of the two, as with an operator's cancellation.

**Tests.** `a_move_whose_hand_over_the_catalog_has_no_room_for_is_called_off`, `a_move_whose_producers_the_target_has_no_room_for_is_called_off`.

**Cost.** A field in the heartbeat, from cluster version 4. A move may be called off after a long outage of the catalog.

**Later.** The first of those tests passed by luck. Just after the catalog's log was truncated, its limit still counted what had been dropped, so a hand-over that came in that instant got in, beyond the catalog's share.
A few more bytes in each seal made it come just then. The limit is now set again at the truncation.

**Still open.** A target whose disk fills after the check, or that has announced nothing, can still lack the room. The status then says so, and the partition is back once there is room.
`a_partition_outlasts_a_target_whose_whole_share_shrinks_below_its_producers` shows it. A hand-over cannot be taken back, and to forget the producers would store their retries twice.
To let the assignment exceed the shard's share was tried, and passes that test. It was not kept: that limit is what ensures room for the checkpoint, without which the whole shard could not be sealed (I11).

# Room that added shards took from groups

**How it showed.** After `weir add-shards` on a small log, the first shard's groups were at 191% of their limit. A consumer of an old group that started again got GROUP_MAX_SIZE_REACHED, which is fatal.

**Cause.** The limit is a 24th of each replica's share of the log. That falls whenever a broker takes on more replicas, and groups never move.

**Fix.** The leader logs the most room that the shard's groups have had (`KeepRoom`), and those that exist may always grow to that. New groups go by the present limit.
Refusing `add-shards` would not cover a repair. A floor that is worked out from the groups' weight would let each new leader raise it.

**Test.** `test_added_shards_take_no_room_from_the_groups_that_are_there`, and `when_the_quota_falls_the_groups_that_exist_keep_their_room_and_get_no_more`.

**Cost.** A new entry and a field in the checkpoint, from cluster version 4. An old shard's checkpoint can stay as large as its earlier quota allowed, also after `log.capacity` is lowered.

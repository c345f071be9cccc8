# Room that the catalog and a shard both held

**How it showed.** It was read in the code, and then reproduced with `Quotas` alone: the catalog's limit and a shard's credits added up to more than the log had room for (I11). No broker was seen to suffer from it.

**Cause.** The catalog's limit was set when the log reported. Each grant to a shard worked out afresh what to leave the catalog, and that falls as the shards spend.
Since the catalog is given [up to three quarters of the room for a lack](a-hand-over-without-room.md), the difference could be large.

**Fix.** Each grant sets the catalog's limit too.

**Test.** `a_shard_is_not_granted_room_that_the_catalog_holds_for_a_lack`.

**Cost.** One more pass over the shards' accounts in each grant.

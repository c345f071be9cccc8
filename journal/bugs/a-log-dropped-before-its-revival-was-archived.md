# A log that was dropped before its revival was archived

**How it showed.** A shard was revived while the archive lagged, and the catalog was then revived from a broker that lacked that command. All 1,000 of the survivor's records were gone.

**Cause.** The survivor dropped its log once the revival was committed.

**Fix.** No broker drops a log or a tombstone, or writes a seed, until the shard's new incarnation is archived. The old replica is silent meanwhile.

**Test.** `test_a_shards_revival_that_is_lost_with_the_catalog_can_be_done_again`.

**Cost.** A revived shard's seed is fetched after the archive's PUT, and no longer beside it.

# A revived shard gave an end from before its hole

**How it showed.** Under load, a revival gave up 7 records of a partition whose end had been read as 5967. Some 50 ms after the new log's first election, a follower gave 5960 as its end, against P6.
60 ms later the end was beyond the hole.

**Cause.** The new log begins from the last sealed checkpoint, and the hole comes only with its first assignment. Reads are answered as soon as the term's empty entry is applied (`shard-machine/reads/query.rs`).
The shard takes no records until then, and tells nobody that an offset is out of range, so only the end falls. A leader does the same for as long as its log has no room for the assignment.

**Fix.** A replica refuses reads, retriably, while its ledger ends below the last hole that the catalog has for the partition, archived or not (`Catalog::lowest_end`). It has that catalog, since it starts a revived log by it.
A restored cluster still answers until `weir resume` is archived.

**Cost.** After a revival or `weir resume`, reads wait for the first assignment, as writes do.

**Test.** `a_revived_shard_gives_no_end_from_before_its_hole`.

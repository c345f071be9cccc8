# A revived shard gave an end from before its hole

**How it showed.** Under load, a revival gave up 7 records of a partition whose end had been read as 5967. Some 50 ms after the new log's first election, a follower gave 5960 as its end, against P6.
60 ms later the end was beyond the hole.

**Cause.** The new log begins from the last sealed checkpoint, and the hole comes only with its first assignment. Reads are answered as soon as the term's empty entry is applied (`node/shard/reads/query.rs`).
The shard takes no records until then, and tells nobody that an offset is out of range, so only the end falls. A leader does the same for as long as its log has no room for the assignment.

**Still open.** No fix has been tried. A replica could refuse, retriably, while the catalog's floor for the partition is above the ledger's end. A restored cluster must still answer before `weir resume`.

**Test.** `a_revived_shard_gives_no_end_from_before_its_hole`, which is expected to fail.

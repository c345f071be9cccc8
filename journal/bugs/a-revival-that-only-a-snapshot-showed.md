# A revival that only a snapshot showed

**How it showed.** A copy of the bucket lacked a seal's object, and the later segment with a shard's revival, but had the snapshot after that. `weir restore --skip-missing` went back to the seal, and did not skip the revival's offsets.
If the seal's segment was late too, it did not go back, and readers stuck at the object. Random copies with many revivals showed that about once in a thousand.

**Cause.** What was given up was judged by its segments alone. The snapshot was asked only whether to go back to a gap.

**Fix.** The newest snapshot counts as evidence like any later segment. The restore goes back in both cases, and skips what the snapshot shows.

**Tests.** `going_back_skips_a_revival_that_only_a_snapshot_shows`, `a_restore_or_a_revival_of_the_catalog_that_only_a_snapshot_shows_is_skipped_too`.

**Cost.** None.

# An old cluster that went on acknowledging after a restore

**How it showed.** It acknowledged a record 35 s after the restore, and showed no trouble, though it reached the bucket.

**Cause.** Only archiving looked for the claim, and a quiet cluster archives nothing until its next seal.

**Fix.** Every broker looks at the archive's next segment every 4 s (`archive/claims.rs`). One that finds a restore's claim takes no more records, even if the catalog has no leader. It proposes `Fence` only if its bucket is confirmed, since a copy may hold a rehearsal's claim.

**Test.** `test_an_old_cluster_that_reaches_the_bucket_stops_acknowledging_soon`.

**Cost.** One more GET for each broker every 4 s.

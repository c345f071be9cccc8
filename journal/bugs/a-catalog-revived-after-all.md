# A catalog that was revived after its revival was called off

**How it showed.** `weir revive --catalog` said "Nothing was given up", and a retention was lengthened. The claim then landed, the old retention was back, and records were deleted.

**Cause.** The job worked on a copy of the catalog from when it began, and its result began the new log whatever had been committed since.

**Fix.** While a broker says that it is reviving the catalog, the leader takes no client's change, and the status and the command go on waiting. A claim begins a log only if the copy is unchanged and the old log has no leader. Otherwise the survivor ends the old log with `Supersede`, and claims again with [what that had gained](a-claim-that-nobody-used.md).

**Test.** `test_the_catalogs_revival_does_not_drop_what_was_acknowledged_after_it_had_a_leader`.

**Cost.** No format changed. Changes get 41 for as long as the job waits for the bucket.

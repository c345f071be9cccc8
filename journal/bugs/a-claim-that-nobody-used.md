# A claim that nobody used, and that ended the catalog

**How it showed.** `weir revive --catalog` was called off, as it advises, after its claim had reached the bucket. The old voters came back, and nothing was ever sealed again. The command said that the catalog needed no revival.

**Cause.** The old leader found the claim and committed `Supersede`, which is final. It still counted as a leader, so no revival was advised or allowed.

**Fix.** A superseded catalog announces no leader, so the status advises a revival. Its leader does not wait for that if nothing has followed the claim, and every broker that could have used it still follows the old log. It claims the archive again, and first repeats what clients changed after the claim (`Catalog::carry_over`). Nothing is repeated over a revived catalog that has archived anything, since its changes are the later ones.

**Test.** `test_the_catalog_works_when_its_voters_return_during_a_revival`, `test_voters_that_come_back_to_a_revival_that_did_not_finish_seal_again`, and `what_a_catalog_did_after_a_claim_that_nobody_used_is_carried_over`.

**Cost.** No format changed. Shards take no records from `Supersede` until the catalog is revived, which is several seconds if no broker is missing.

# A revived catalog was not recognised once it had pruned its archive

**How it showed.** A catalog was revived, and wrote enough to prune its first segments. An old voter that then looked in the archive took the claim for one that nobody had used.
Without a leader of the old catalog, and out of the others' hearing, nothing else would [stop its shards](replicas-that-were-given-up.md).

**Cause.** The look went by the segment after the claim. A claim is never pruned, but that one is.

**Fix.** If that segment is missing, a snapshot beyond it shows that a revived catalog has been at work.

**Cost.** A LIST every 4 s while a claim is unused.

**Test.** `a_claim_does_not_pass_for_unused_once_what_followed_it_is_pruned`.

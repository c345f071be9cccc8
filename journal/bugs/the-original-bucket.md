# A backup that was put back had its offsets used again

**Who found it.** The independent tester who audited the limits.

**How it showed.** A backup was put back under the bucket's own name, and restored without `--era`. Two records were acknowledged at one offset.

**Cause.** A restore took any bucket of the right name for the original.

**Fix.** Nothing in the bucket can tell, so the operator does. `weir restore` needs `--era` or `--original`. `weir dev --restore` answers for its own bucket.

**Cost.** Scripts that restore need the flag.

**Tests.** `test_no_bucket_is_taken_for_the_original_without_the_operators_word`.

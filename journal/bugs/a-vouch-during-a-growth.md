# A vouch after an interrupted growth ended the cluster

**Who found it.** The independent tester of the operator's tools.

**How it showed.** The bucket went down just as the claim of `weir grow` landed. The operator started the broker and vouched. It later found the claim, and stopped for good.

**Cause.** Nothing on the disk said that a claim might be in the archive.

**Fix.** `weir grow` leaves a file beside the log before it claims. A vouch is refused while that is there. It goes when the growth is finished, or the archive has shown that no claim landed.

**Cost.** That broker serves nobody until the bucket is back.

**Tests.** `test_a_growth_that_is_killed_after_a_claim_is_finished_by_running_it_again`.

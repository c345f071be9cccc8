# A slow bucket cost a broker the proof of its clean stop

**Who found it.** The independent testers of disks and of the core.

**How it showed.** At 500 ms a request, a restarted broker waited for a voter that had just failed. At 1.8 s, a stop left no proof.

**Cause.** A start gave its claim 2 s, and then began a rejoin, which gives the proof up. A stop waited for the deletion of older proofs.

**Fix.** A rejoin waits 4 s for a sign of the bucket, and then for the claim's first outcome, for 16 s at most. The first attempt had no such bound, and a tester kept a broker out for minutes with a bucket that answered only reads. A stop deletes beside its PUT, and does not wait for that.

A broker that ends while it claims still loses its proof. To cure that, the mark must name the claimant before the PUT.

**Cost.** With a silent bucket, a start rejoins 2 s later. With a slow one, or one that answers no PUT, that is up to 14 s.

**Tests.** `test_a_start_rejoins_though_the_bucket_answers_no_put`, `test_a_start_keeps_its_proof_for_as_long_as_a_slow_bucket_answers`, `test_a_stop_leaves_its_proof_though_the_deletion_of_older_ones_hangs`.

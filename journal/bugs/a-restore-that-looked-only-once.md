# A restore that looked only once

**How it showed.** Without `--accept-data-loss`, a restore ended a running cluster for good: the old one, which was started after the roll call, or the one that an earlier restore had just made.

**Cause.** It looked for running brokers, and then claimed whatever it found, past newer segments and other claims.

**Fix.** It reads the archive before the roll call, and claims only the segment after that. If that is taken it refuses, and gives no notice. Just before the claim it reads the heartbeats again.

That leaves a claim that is slow, also of a restore that was killed: an idle cluster fills no segment. So every restore first leaves its *intent* for that segment.
Each new leader of the catalog looks for one, and then archives a command that changes nothing. To do so at every start would be simpler, but a start on the wrong disks would then fork the archive.

A claim that lands before the cluster has filled the segment still wins. That is a cluster which was started as the restore ended. It cannot be told from one that was started just after, and brokers must acknowledge without the bucket.

**Test.** `test_a_restore_spares_a_cluster_that_comes_back_before_the_claim`, `of_two_restores_that_checked_one_archive_the_later_gives_up`, and `an_idle_cluster_that_is_started_again_defeats_a_claim_that_is_still_on_its_way`.

**Cost.** A GET for each new leader of the catalog, and one tiny object for each restore. A restore that meets the late claim of an interrupted one must be run again.

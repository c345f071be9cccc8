# A voter that was only chosen let a cluster grow unarchived, or stopped its growth

**How it showed.** In a test of [the fix for joiners](a-second-broker-that-held-nothing.md). A single broker's catalog chose a second voter while a third broker's registration waited for the bucket.
The second died before it was promoted. Then either of these followed.

- Two more joined during an outage of the bucket, and acknowledged 900 records. The first broker's old disk asked the second and the third, which knew no better, and gave out offset 100 again (P1).
- The first broker was restarted. It waited for the dead one to confirm its bucket, so it sealed nothing, and took in no other broker.

**Cause.** Both rules counted the voters that the catalog wants, and not those that its log has.

**Fix.** In a cluster that was founded with one broker, the catalog notes every broker that is added. Whether that one must wait for the archive turns on the log's voters alone.
A sole voter that holds newcomers back confirms its bucket by itself.

Likewise only the second broker became a learner before it registered. So a copy of the disk from the instant of a third's registration did not wait for that one. Now every newcomer of a sole voter does.

**Tests.** `so_does_one_that_has_a_third_brokers_registration`, `test_a_voter_that_was_only_chosen_lets_no_other_in_early`, `test_a_voter_that_was_only_chosen_is_not_needed_to_confirm_the_bucket`.

**Cost.** Brokers that join a sole voter wait for the archive in that case too. It is part of cluster version 4.

# A sole voter did not name the learner that it waited for

**How it showed.** `test_a_disk_from_when_the_others_had_joined_but_did_not_vote_waits_for_them` failed once. The old disk waited, as it should, but the status named no broker to start.

**Cause.** The replica waits for the learners in its log. The advice named those in the catalog, which a mute replica applies only as far as its hint of what is committed. That hint was from before they registered.

**Fix.** The advice names the log's learners too (`machine/advice.rs`). While one of them is missing, the status does not say that the bucket alone would end the wait.

**Test.** `a_disk_that_has_a_second_brokers_registration_waits_for_that_broker`.

**Cost.** None.

# A lead moved as the archive caught up after an outage of the bucket

**How it showed.** In the simulator, the bucket came back after an outage for all. Later a shard's leader handed its lead on, and took it back.

**Cause.** The catalog's leader leaves seals while the archive is behind, and their brokers send them again every 250 ms. A proposal that is 3 s old counted as a sign
of a bad link if the archive was not behind at that very moment. So a seal that fell overdue just after the archive had caught up, before it was sent again, made its broker think that it alone had lost the catalog.

**Fix.** It counts only if the catalog's log has also stood still for 500 ms, which is time to send it again and apply it.

**Cost.** A broker whose proposals are lost, and which applied an entry in the last 500 ms, notices that only with a later proposal, or by lagging for 3 s. No format changed.

**Test.** `a_seal_that_waited_for_the_archive_is_sent_again_before_it_counts_as_unanswered` in `catalog_copy/contact.rs`, and the story `no_lead_moves_when_the_bucket_is_down_for_all`.

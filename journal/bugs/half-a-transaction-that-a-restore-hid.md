# A restore from a copy hid half of a committed transaction

The independent tester of backups found it, in 11 of 25 random copies that lacked some objects.

**How it showed.** A debit was read and its credit was not, though both were stored, and `--abort-undecided` had not been given. It took one missing checkpoint, or one missing object of another topic.

**Causes.** A part that began after its donor was made up from its records, with no name, and only after the claim. So it was aborted without being listed.
And a shard that lacked any object took the newest checkpoint as its donor, though its own was there. That one had forgotten the commit, so every shard denied it.

**Fix.** The [donor](../the-moment-of-a-restore.md) is the catalog's own checkpoint if that is there. Each stand-in learns every commit that any checkpoint knows of an open part.
A part is undecided if no checkpoint has it, or if a commit marker that no checkpoint has seen may be its transaction's.

**Cost.** A copy that lacks a checkpoint needs `--abort-undecided` more often. With that flag such a half is still hidden, since no stored batch or marker bears its transaction's number.

**Tests.** `test_a_missing_checkpoint_hides_no_half_of_a_committed_transaction_unasked` and `test_another_topics_missing_object_hides_no_half_of_a_committed_transaction`.

# The lost cluster's deletions took a restored cluster's checkpoint

**Who found it.** [The design of eras](../eras.md) admitted it, and an independent tester showed it.

**How it showed.** Replication went on after a restore from a copy. It deleted the checkpoint from which a restored shard was to start.

**Cause.** The lost cluster had sealed again, and so had deleted that checkpoint. The copy knew of neither yet.

**Fix.** A restore from a copy writes every shard's checkpoint again, under a key that the lost cluster never had.

**What is left.** Objects of records can still go, if the lost cluster gave them up in a part of its archive that the copy lacked. The copy must then lag by more than `backup.window`.
To prevent that, a restore would have to copy the whole bucket.

**Cost.** A GET and a PUT for each shard.

**Test.** `test_deletions_that_reach_the_copy_after_its_restore_take_nothing_that_it_needs`.

**Since then** [a restore needs the word that replication has stopped](a-restore-guesses-nothing.md), and that test has become `test_a_copy_that_still_changes_is_not_restored`.

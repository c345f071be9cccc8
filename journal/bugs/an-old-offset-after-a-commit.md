# An old offset after a commit

The independent tester of [the groups' later markers](a-restore-that-lost-nothing-repeated-input.md) found it. While an output partition had no leader, aiokafka was told the offset from before an acknowledged commit, and copied a record twice.

**Cause.** A group's marker now waits for the partitions, and only clients that ask for stable offsets waited with it.

**Fix.** The coordinator at once tells the group's shard that the commit is coming. Until it has, a fetch of those offsets gets a retriable error.

The same tester saw a revival take a group back to no offset, just after the upgrade. Version 5 had noted neither where its transactions wrote, nor the log start.
Such a group now goes to the log start. It still goes back, since nobody knows whether its output is kept.

**Test.** `a_marker_is_not_logged_again_and_again_while_its_partition_is_between_shards`.

**Cost.** One more note for each transaction with offsets. A tool that lists a busy group's offsets may have to ask again.

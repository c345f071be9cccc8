# A partition was moved to a shard without a majority

**How it showed.** The independent tester of upgrades found it. The partition stopped, and its move could not be cancelled.

**Cause.** Only the target's room was checked.

**Fix.** The command, the freeze and the hand-over each ask `View::takes_writes`. The command first waited 5 s for a leader, which outlasted its own request.

**Test.** `test_no_partition_is_moved_to_a_shard_without_a_majority`

**Cost.** A move that waits for its target holds up its source's other moves.

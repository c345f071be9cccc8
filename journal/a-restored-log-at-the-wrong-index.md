# A restored log that began at the wrong index

**How it showed.** In a cluster that had been revived and later restored, two damaged checkpoints cost the catalog its majority, though the third was whole.

**Cause.** A log whose checkpoint is damaged tells its incarnation by its indexes. A restore keeps the incarnation, but began the log at index 1. So both brokers took their logs for those of an earlier one, and dropped them.

**Fix.** Every first log begins at its incarnation's first index and term. A cluster that an earlier build restored keeps its indexes, until its catalog is next revived or restored.

**Test.** `test_two_damaged_checkpoints_of_a_restored_catalog_are_repaired`.

**Cost.** None. Every build reads such a log, since a revived one is the same.

## Where an earlier build restored it

**Fix.** Such a log looks like one of the first incarnation. So a broker that has only its indexes to go by does not drop it on hearing of a later one, but looks at that peer's log.
If that has its proper indexes, the damaged log is an earlier one, and is dropped. If it has the same flaw, the damaged log is of the peer's incarnation, provided that the disk is of the same generation.

From cluster version 4 on, the disk names its generation. Before that, it is enough that the two hold one and the same log of a shard, since a restore begins each in a new incarnation.
A disk that can show neither might be from before the restore. Its log is never repaired. It is dropped once the catalog has a leader, or after 5 s.
Without that limit, one such voter stopped the catalog after a power cut: it answered nobody, and the others needed its answer to rejoin.
Only a peer that has a log begins those 5 s. At first an empty one did too, so a log was dropped that the whole copy, started a little later, would have repaired.

**Test.** `test_two_damaged_checkpoints_are_repaired_where_an_earlier_build_revived_and_restored`, `test_one_such_voter_does_not_hold_up_the_others_after_a_power_cut`,
and `test_a_peer_that_has_no_log_does_not_make_a_voter_drop_its_own`.

**Cost.** Nothing that is stored or sent changes. A start with such a voter can take 5 s longer.

**Still open.** Before version 4, a voter that shares no shard with a whole copy that it hears in that time counts as a lost disk, since nothing else on it names its generation.
If most voters do, the catalog has to be revived, without the unarchived changes that only their logs had. `test_so_are_those_of_voters_that_share_no_shard_with_a_whole_copy[3]` is expected to fail.

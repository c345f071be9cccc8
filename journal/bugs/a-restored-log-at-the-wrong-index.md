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

## A whole copy that started late

**How it showed.** Three voters of five had damaged checkpoints. The one whole copy that shared a shard with two of them started 7 s after the rest. By then all three had dropped their logs, and the catalog had lost its majority.

**Fix.** The 5 s begin only once every voter is up, and a silent one is awaited for a minute. The status says to start it, or else to revive.
At first it was awaited for good. That stopped a catalog after a power cut, if only the link between it and the damaged voter was down: the others heard both, and needed both answers.

**Test.** `test_voters_keep_their_logs_while_the_whole_copy_that_shares_their_shard_is_down`, which also revives without that voter, and `test_nor_does_it_for_long_if_it_alone_cannot_hear_another_voter`.

**Cost.** With such a link, that start takes a minute. At version 4 it does only if the damaged voter has been down since before the upgrade was finished, so that its disk is still of version 3.

**Still open.** Before version 4, a voter that shares no shard with any whole voter that it hears in that time counts as a lost disk, since nothing else on it names its generation.
If most voters do, the catalog has to be revived, without the unarchived changes that only their logs had. `test_so_are_those_of_voters_that_share_no_shard_with_a_whole_copy[3]` is expected to fail.

Disks from before the restore look just the same to themselves and to their peers, and to repair those would let them outvote the restored catalog. The first attempt above refused both for good, and stopped a catalog. The other cures were only reasoned about:

| cure | against |
|---|---|
| Keep such a log for as long as its vote is needed. | With every voter up, no other voter is left to speak for it. Only a revival ends the wait, and that gives up the same changes. For a silent voter, see above. |
| Have the whole copy say which incarnation each shard is in. | Version 3's heartbeat is frozen, and version 4 does not need it. |
| Read that from the archive. | After a restore from a copy, an old disk's broker may still have the old bucket, which would speak for it. |
| Go by the catalog version that a shard has adopted. | A restore skips no versions, so an old disk may have a higher one. |

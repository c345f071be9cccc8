# Two diverged logs that were cut alike were taken for one

**How it showed.** It was found by reading, and then by a test that joins one fork's catalog to the other's shard. The first had sealed offsets 0 and 1, and the second had acknowledged another record at 0.
Both had cut at the same index, in the same term. The shard took that history for its own, said nothing, and acknowledged a new record at offset 1.

**Cause.** [A log knew its history](a-log-that-could-never-be-sealed.md) by the index and the term of its last cut. That is enough only while a term has one leader.

**What it takes.** A fork must have sealed. So a disk from when the cluster had one broker has run alone, against a bucket that did not know of the growth: an old copy, or one that was down while a cluster grew before cluster version 4.
Or else two disks were rolled back at once, or a vouch was false.

**Fix.** The ledger keeps a *digest* of its log: a CRC-64 that runs over every command and its position. Each range notes it at its cut, the seal repeats it, and the catalog keeps the last.
A replica whose own differs there has diverged. It takes no records, drops nothing, seals nothing and says so, as if it had been cut elsewhere.
A revival seals nothing of it. That is refused if it has records beyond the history's end. At first it was refused without any too, which could hold up the revival of old disks that had only held elections.

A sound log always agrees, because the digest follows from the log alone (I1). It begins at the first assignment that asks for it, which the upgrade to version 4 brings, and anew in each incarnation.
It runs on from range to range, since a replica may be shown only the last of several seals.

**Three ways round the comparison** came to light with it. They were open to a log that was cut elsewhere too.

| a replica that | did this | and now |
|---|---|---|
| applies its log from the disk, or is damaged | skipped to the bucket's checkpoint if it had an entry of that index and term, which erased the difference | holds that checkpoint until its leader announces that it has found the log sealed so far |
| applies its log from the disk | dropped its earlier ranges as sealed, before it had reached the cut that differs | drops them once it has reached that cut, or as its own assignments say |
| seals for a full log that has no leader | did not ask whether it had diverged | asks |

**What was tried before.** Twice, a replica compared the range with what the catalog already knew: its partitions' ends, and then also its size and newest timestamps. Forks that wrote equally much still looked alike.
And it stopped a sound shard, since [a restored ledger](a-restored-partition-that-its-checkpoint-lacks.md) can end before its shard's seals. A random number in each cut was not taken either: a new leader's first entry cuts too, and has no room for one.

**Cost.** Every replica reads each entry once more, for the CRC. The assignment, the checkpoint, the seal, the catalog and the heartbeat each have one more field, from cluster version 4.
A replica that is behind skips what is sealed a heartbeat later, and not at all while its shard has no leader.

**Tests.** `a_log_that_was_cut_at_the_same_index_and_term_as_a_fork_takes_no_record`, and all of `crates/core/node/tests/alone/forks.rs`.
`a_shard_whose_checkpoint_lacks_a_restored_partition_is_not_taken_for_a_fork` holds the case that the earlier attempts broke.

## What is left

**Before cluster version 4** no seal has a field for a digest: a broker of the old build would drop it from its catalog and its checkpoints. What those formats do hold is what the two earlier attempts compared.
A third attempt put 20 bits of a digest of the range alone into the number of the upload's attempt, which every build keeps as part of the objects' names.

| with | a fork of one range | one of five | one that differs only before its last range |
|---|---|---|---|
| that alone | not told | not told | not told |
| that, and no skipping to the bucket's checkpoint | told | told | not told |

Alone it failed, because a replica that restarts skips to the checkpoint before it has compared, and version 3's heartbeat has no leader's word to wait for.
The second form helped, but was held back. Without that skip a replica whose disk is slower than its shard never catches up, which would harm sound clusters. It changes what version 3 stores.
And it tells nothing of a fork that the old build sealed, which is the one that such a cluster runs. Of that only the records themselves could tell, if each replica read every range back from the bucket before it dropped it.
Finishing the upgrade is the cure.
`nor_does_one_that_was_cut_like_a_fork_before_cluster_version_4` is expected to fail.

**A damaged log that has no leader** still takes the bucket's checkpoint. If the damage covers the entries in which the two logs differ, that disk is the same as a sound one with the same damage.
To refuse both would stop every shard whose copies are all damaged in what is sealed, though the bucket has all of it. `nor_does_one_that_is_damaged_where_it_differs_and_has_no_leader` is expected to fail.

That refusal was then built, for clusters that were founded with one broker or whose catalog was revived. A damaged replica dropped nothing, and waited for a peer's copy, a leader's word or a revival.
It cured the test, and was undone, because it lost records where there was no fork:

- A cluster had grown from one broker to three. One follower was 100 records behind. All three were killed when a seal was recorded but not yet archived, and one entry of that range was damaged on each.
- Without the refusal, the shard went on by itself with all 1,400 records, in both runs.
- With it, the shard stopped in both. No replica could show anything beyond the damage, so all seemed equal, and the status advised a revival from the one that was behind. In one run that lost the 100 acknowledged records.

To rank survivors by what follows the damage might have mended that, and was not built. The shard would still have stopped, and two ways to the fork's history would still have been open:

- **The revival itself** takes the bucket's checkpoint, and no fix exists for that. Take two survivors, each damaged in all the entries that the history covers. One had the history's entries there, and the other had others.
  Their disks, their catalogs and their buckets are the same, byte for byte. The first must be revived with all its later records (P1), and there is no further command that a refusal could wait for.
- **A checkpoint that is damaged on every replica** is replaced by the bucket's. The digest up to there was in it, so the entries after it prove nothing.
  To wait there too stopped a shard that had no fork and had lost no entry, against P1: `weir-sim run --from 8100088 --seeds 1 --growing --rotting` was stuck for good.

## The headers tell

The two disks are the same only if the damage takes the entries' headers too. Since cluster version 5 the digest goes by each command's length and checksum, which its header has.
So a damaged log that has no leader now carries its digest on over the headers, before it takes the bucket's checkpoint. If that differs from the history's, the log has diverged, and no revival starts from it.
A sound log agrees, so no sound shard stops. It costs one more reading of the sealed entries.
The tests are `a_leaderless_log_that_is_damaged_where_it_differs_from_a_forks_takes_no_record` and `a_leaderless_log_that_is_damaged_knows_its_own_history`.

Where a header or the checkpoint is lost, or the entries are of version 4, the argument above still holds.

## At cluster versions 6 and 7

A replica now takes no checkpoint from before version 6 in place of its log. `nor_does_one_that_has_lost_the_header_of_that_entry` was changed to give its fork such a checkpoint, and passes.
That is less than it asked before: with a fork of version 6 or 7, its old steps still fail. They are back as `a_log_that_has_lost_a_header_does_not_take_the_history_of_a_fork_at_version_7`, and its twin for 6.

**No fault that Weir promises to survive leads there.**

1. A replica takes a checkpoint only at an entry that it holds, of the same index and term (`may_replace_checkpoint`), and only of its own incarnation.
2. By Raft's log matching, two logs with that entry are the same up to it, unless a term had two leaders.
3. That takes a majority which has forgotten its votes. A disk without a proof is mute until it has heard every other voter (I12), and a single broker's waits for the archive.
4. A growth, a restore and a revival each begin a generation or an incarnation, so the old disks seal nothing in it. Version 4's growth did not, and its checkpoints are the ones that are refused.

What remains are the two [stated limits](../../docs/promises.md) of step 3: a false vouch, and two disks that are rolled back at once. Those lose acknowledged records by themselves. The digest is only a second defence there.

**Why that defence cannot be whole.** Let the damage take every header and checksum in which the two logs differ. That disk is then the same as a sound one with the same damage, which must go on (P1).
To refuse both was built, and lost 100 records without any fork, as told above. A digest in every write's outline would survive more damage. It changes the log's format and every write, for a case that needs a broken promise, a coincidence and damage together, so it was not built.

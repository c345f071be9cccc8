# A restore from a copy could leave a group in two shards

**How it shows.** A copy lacked a data object that was sealed just after `weir add-shards`, and shard 0's checkpoints from then on. After `weir restore --skip-missing`, a group that had begun on the new shard had no offsets. It committed, and was then listed twice.

**Cause.** The restored catalog has the new shard but not the split, and shard 0 has not either. So until shard 0 splits again, requests go there. A group that begins there meanwhile, or that its checkpoint still has, stays there. But the new shard's stand-in has the group too.
[The rule for such groups](a-group-out-of-reach-after-a-restore.md) knows only of splits that the catalog has.

**What was tried.** In 52277349 every stand-in left out each group whose name stayed on an earlier shard, going by the catalog's splits and those of the checkpoints.

**Why it was undone.** Shard 0 splits again by itself, as soon as the restored shards have started, and the new shard's groups then have their offsets. That rule dropped them all, to spare a few a second listing, and those few lost their offsets either way.
With each of two such copies, all four groups of the new shard had their offsets without the rule, and none with it. The command still said that the shard takes its groups' offsets from a checkpoint.

**Fix.** A restore that writes any stand-in also makes every split that the catalog lacks, lowest shard first, from the groups that each shard will start with (`catalog/group_splits.rs`). So no request comes before the split.
A stand-in then leaves out just the groups whose names an earlier shard really keeps. A shard whose own checkpoint is there adopts the split from the catalog, as one does whose log has lost it.

**Cost.** A group that was deleted from an old shard after that shard's time, and began again on a new one, comes back as it was before its deletion. Requests reached only that one before too.
The restore reads the checkpoint of each shard that has yet to split. No format changes.

**Tests.** `a_group_is_restored_only_on_the_shard_that_its_requests_reach` and `requests_reach_a_restored_group_at_once_though_the_first_shard_needs_no_stand_in`. `a_group_of_an_added_shard_keeps_its_offsets_though_its_split_is_lost` fails with the rule that was undone.

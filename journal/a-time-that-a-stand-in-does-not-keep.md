# A restore's time is too late for offsets that come from an older checkpoint

**How it shows.** A cluster under load was restored with `--skip-missing` from a copy that had the whole archive, but lacked some of the last seconds' objects. Among them were a shard's two newest checkpoints.
One of that shard's groups lost commits that had been acknowledged a second before the time which the restore gave for the shard. No record was lost by it.

**Cause.** A [stand-in](a-copy-that-lacked-one-object.md) takes the groups from the newest checkpoint that is there. The shard's time stays that of its last whole seal, which can be later.
The command names the checkpoint, but not its time, and with `--json` only the shard.

**Fix.** The offsets are not in the copy, so the restore gives the earlier time. As it replays, it notes each shard's time by the checkpoint that it had then. A shard with a stand-in is set back to that of its donor, in the restored catalog too.
A shard with no donor keeps its time, which producers need, and the command says that it loses its groups' offsets.

**Tests.** `test_so_is_a_commit_whose_checkpoints_never_reached_the_copy`. With those checkpoints the same story passed before too: `test_a_commit_from_before_the_time_that_the_restore_gives_is_kept`.

**Cost.** Producers that send again from that time repeat more records. No format changes.

**Still open.** A restore that is interrupted between its stand-in and its snapshot leaves the stand-in under the lost checkpoint's range. The next try takes it for the donor, and so gives the later time again: `test_so_is_it_if_that_restore_is_interrupted_and_run_again`.
And the time of a shard with no donor holds for its records alone, which `--json` does not say: `test_so_is_it_if_the_copy_has_no_checkpoint_of_its_shard`. Both are expected to fail. No cure was tried, since they were found after the last fixes.

**Two of these tests hung now and then,** in the tests' own `Topic.bounds`. Once librdkafka has heard that a partition has no leader, its call for the watermarks never asks again. Each try now has a new client.

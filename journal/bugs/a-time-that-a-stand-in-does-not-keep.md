# A restore's time is too late for offsets that come from an older checkpoint

**How it shows.** A cluster under load was restored with `--skip-missing` from a copy that had the whole archive, but lacked some of the last seconds' objects. Among them were a shard's two newest checkpoints.
One of that shard's groups lost commits that had been acknowledged a second before the time which the restore gave for the shard. No record was lost by it.

**Cause.** A [stand-in](a-copy-that-lacked-one-object.md) takes the groups from the newest checkpoint that is there. The shard's time stays that of its last whole seal, which can be later.
The command names the checkpoint, but not its time, and with `--json` only the shard.

**Fix.** The offsets are not in the copy, so the restore gives the earlier time. As it replays, it notes each shard's time by the checkpoint that it had then. A shard with a stand-in is set back to that of its donor, in the restored catalog too.

**Tests.** `test_a_commit_from_before_the_time_that_the_restore_gives_is_kept`. With those checkpoints the same story passed before too: `test_a_commit_from_before_the_time_that_the_restore_gives_is_kept`.

**Cost.** Producers that send again from that time repeat more records, unless they go by `records_until`. No format changes.

**Two more ways.** A restore that was interrupted between its stand-in and its snapshot left the stand-in under the lost checkpoint's range. The next try took it for the donor, and so gave the later time again.
And a shard with no donor kept the time of its records, though it had lost every commit.

A stand-in is known by having adopted no assignment. One that no snapshot names is now the donor only if there is no other, and its range gives no time.
A shard whose groups have no time is complete until 0, which is its start. So that producers need not send everything again, the command also gives the time of each shard's records.
A later restore has only the earlier time, and names that loss as one from the shard's start.

The tests are `test_a_commit_from_before_the_time_that_the_restore_gives_is_kept`, `test_a_commit_from_before_the_time_that_the_restore_gives_is_kept`, and the two that follow them.

**Two of these tests hung now and then,** in the tests' own `Topic.bounds`. Once librdkafka has heard that a partition has no leader, its call for the watermarks never asks again. Each try now has a new client.

# Planting bugs to show that the tests can fail

**Problem.** A test that passes shows little until it has been seen to fail.

**Choice.** `scripts/plant` plants the bugs of `scripts/plant.toml` in a copy of the source, each behind a switch, so one build
serves all. Patch files would have cost a build each. It runs what `scripts/test` runs: 400 storms, 200 that reshape, the
stories, and then the tests of the bug's crate. It first runs with no bug on.

## What caught each

The seed is the first storm to fail, counting from 0. Any change to the broker draws other runs.

| planted | caught by | as |
|---|---|---|
| a duplicate batch is appended | seed 0 | one batch at two offsets |
| a group's offset moves backward | seed 2 | P7 |
| an unknown fate is called a refusal | seed 4 | P5 |
| no hole after a restore | seed 4 | two batches at one offset |
| a read-back starts from the wrong checkpoint | seed 5 | a read that skips |
| an upload is deleted by age | seed 6 | a named object is missing |
| a cold read ignores its checksum | seed 11 | P4 |
| upload names are reused | seed 25 | I6 |
| the log is truncated before the archive | seed 26 | P6 |
| a replica rejoins without hearing every voter | seed 29 | two batches at one offset |
| a cold read skips an extent that failed | seed 39 | P4 |
| a rolled-back disk is trusted | seed 41 | a producer's batches are gone |
| a mute replica votes | seed 48 | two batches at one offset |
| quotas are ignored | seed 51 | a produce that hangs |
| a read is not confirmed | seed 58 | P6 |
| objects are deleted before the proof is archived | seed 70 | a shard's seed is missing |
| records may take the last of the log | seed 92 | a log that never drains |
| a frozen partition takes records | seed 133 | P6 |
| a follower acknowledges before its fsync | seed 210 | two batches at one offset |
| a seal's `from` is not checked | at first only `tier`'s test; **now** seed 151 | a history that shrinks |
| a leader counts itself before its fsync | at first only `replica`'s tests; **now** both new stories, at their first seed | |
| the keeper deletes without checking that the bucket is its own | at first **nothing**; now `an_old_copy_of_the_bucket_that_is_put_back_under_running_maintenance_loses_nothing` | |
| a vote leaves before its fsync | only `a_vote_counts_only_once_it_is_durable` | |
| no second round of rejoining | only `a_commit_made_between_two_answers_is_still_copied` | |
| a rejoined replica may vote again in its term | only `a_rejoined_replica_counts_as_having_voted_in_the_highest_term` | |

The last three need several messages to cross in one order, and the simulator does not find that in 600 seeds.

A leader that counted itself early survived every power loss, because a rebooted broker is mute and copies the entry back.
It takes a plain crash behind a stalled disk, while the one follower that has the entry dies too: the fault `Outrun`.

**A wrong guess.** "A mute replica votes" seemed to be caught by nothing. The plant was at fault: it removed one of two guards.

## What a look at the checks turned up

- **The run with no bug failed.** A backlog of small ranges did not drain in one of its test's 3 seeds, and in 13 of 24. We first
  blamed the one seal for each commit of the catalog, and pipelined them: 16 of 24. More uploads at once gave 8. The cause
  was that each of the sealer's read-backs waited out a reader's 15 ms. Without that wait none fails. The pipelining was dropped.
- **A restore could trail a busy survivor for as long as it stayed busy** (seed 501, once, for 84 s). That seed had come to pass only
  because it now draws no restore. A lost try cost a PUT and a GET for one slot, so the restore fell behind. It now reads ahead to the
  archive's end between tries. It is still a race, which a test wins 20 times within 20 s each.
- **Goals had no real deadline:** an attempt could take any time, and lately one more was allowed after it. Only the search for
  orphans needs that. All others now end at 60 s.
- **The cold reader's memory had been raised fiftyfold** for the stories with 400 partitions. With the old amount they failed, because a
  reader that had finished kept its place for 10 s. It now gives way, and the old amount is back.
- A revived shard excused the loss of records on a healthy shard, if they were about to move. It need not: 2,500 seeds agree.

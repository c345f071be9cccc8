# Chained moves paused their partitions for 25 s over a slow bucket

**Who found it.** The independent tester of the record, over a bucket that always took 2 s.

**Cause.** [No shard may be both a source and a target of moves that can fall into doubt](a-shard-between-two-moves.md). So the later of two such moves waited for the archive while its partition was paused: once for its last seal, and once for its hand-over.
A round of archiving is three answers of the bucket in a row, and a command that just misses one round waits for two. With the upload that is up to 2 + 12 + 12 s. Commit a3d1acb5 has the same rule.

**Fix.** From cluster version 7 the later move is queued. Its source hears nothing of it, so its partition takes records. The command that ends the chain begins it, exactly as if it had been ordered then. So it too must be archived before its source is told, and a revival of the catalog simply cancels a move that is still queued.
To refuse such a move would have been simpler, but would break scripts that order several with `--no-wait`.

**Measured.** Three partitions each moved to the next of three shards, all ordered at once, while a probe wrote to each. Each row is one run of a debug build on a busy machine.

| build | each request takes | longest pause | all have ended after |
|---|---|---|---|
| a3d1acb5 | 2 s | 18.7 s | 97 s |
| 42bd9556 | 2 s | 24.7 s | 103 s |
| with the queue | 2 s | 2.1 s | 219 s |
| 42bd9556 | 0.5 s | 5.9 s | 46 s |
| with the queue | 0.5 s | 0.6 s | 20 s |

An independent tester repeated the third row at afbee164, with a librdkafka producer for each partition. Each partition paused three times, for 2.03 to 2.17 s as its producer saw it. The moves ended after 204 s, and all 5,543 records were read once.

**Cost.** Chained moves take turns. Over a bucket that always takes 2 s each takes over 70 s, chained or not, because its first two freezes of 2 s are too short for one PUT. That is unchanged.

**Tests.** `test_chained_moves_over_a_slow_bucket_pause_no_partition_for_longer`, and `the_second_of_two_chained_moves_begins_after_the_first_and_then_waits_for_no_archive`. The latter replaces the known issue's test.

# An offset that Weir had chosen was out of range

**Found by** the independent tester of groups, in two shapes.

**How it showed.** `weir group rewind --to 0` on a topic that began at 20 stored 0. The consumer got OFFSET_OUT_OF_RANGE, went to the end on its default, and skipped its whole backlog. `--to start` did the same once retention had moved on.
And a restore took an exactly-once copier back to offset 1 of a partition that began at 2, so it never copied the three records whose output was lost.

**Cause.** Only the starts that Weir stores for recreated topics were read as "this, or the log start if that is higher". Every other offset that Weir chose was a bare number, and so counted as the client's own.

**Fix.** No offset that a consumer did not choose is left to `auto.offset.reset`.

| who chose it | how that is stored | from |
|---|---|---|
| `weir group advance`, the first place of `weir consume --group`, and KafkaJS's resets | the old mark, in the offset's metadata | at once |
| a rewind | `Committed::was_taken_back` | cluster version 8 |
| a restore or a revival of the group's shard, for all its groups | the same | cluster version 8 |
| another shard's disaster, for groups that go back or have pending offsets | the same | cluster version 8 |

The commands also raise a position below the start to the start, which cures the first shape at any version. A client's next commit ends the mark.

| option | verdict |
|---|---|
| The old mark everywhere. | It weighs 14 bytes, which neither a rewind nor a restore may be refused for, and it replaces the metadata in which Streams keeps its time. |
| Mark only the listed inputs of transactions after a disaster, as the tester proposed. | A plain consumer that commits and then trims loses records in the same way, since the trim is archived before the commit is sealed. The system test shows that. |
| Store nothing, and lift every offset that lies before a hole. | It needs no version. But a revival of the group's shard leaves no hole in its input, and a client's own later commits would be lifted too. |
| At version 7, log a marked commit behind the rewind. | The two entries are judged apart, so a refused rewind could be followed by a commit that advances the group. |

**Cost.** A byte for each offset in a checkpoint, for groups that have such an offset. A disaster walks every offset of the shard once.
After a disaster, a group that retention had overtaken long before reads from the start too, since nothing tells it from one that has lost its commits.

**Tests.** `test_a_group_that_the_operator_has_moved_reads_from_the_start_once_that_passes_it`, `test_a_group_that_a_restore_takes_back_behind_a_trim_skips_nothing`, `a_reset_follows_the_log_start` and `no_disaster_leaves_a_group_below_the_log_start_from_version_8_on`.

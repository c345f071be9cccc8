# A trim outlived the transaction that justified it

**Who found it.** An independent tester of the fixes.

**How it showed.** Kafka Streams trimmed its repartition topic up to its committed offset, and every disk was lost a second later. The restore took the group back below the log start, and that input never reached the output.

**Cause.** A trim is archived before its answer. The commit and its output reach the bucket only with their next seals.

**Fix.** DeleteRecords asks its broker's replicas which records a group may have to read again. If the new start lies among those, it trims up to the first at once, and answers REQUEST_TIMED_OUT.
At first it waited for the rest. A tester showed that a rebalance of Kafka Streams then stalled for 43 s behind it, at the default `seal.interval`.
A group that has not reached the new start holds nothing up, and neither does a trim of everything. To lower the start in a restore instead would show records whose deletion was confirmed.

**What remains.** Among more than three brokers, the group's shard may have no replica at the partition's leader, and the loss is still possible. So it is if that replica lags by a whole transaction. A cure needs a question to every shard's leader.
Streams that runs through an outage, in one run of only 5 s, also trims, after the restore, up to the commit that it remembers. [A later fix](a-trim-up-to-a-lost-commit.md) deals with both.

**Cost.** Such a trim fails for about three seals, which is three minutes by default.

**Tests.** `test_a_restore_keeps_either_a_transactions_output_or_the_input_that_was_trimmed_behind_it`, `test_a_trim_behind_a_transactions_offset_succeeds_once_that_is_sealed`.

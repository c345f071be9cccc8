# A trim outlived the transaction that justified it

**Who found it.** An independent tester of the fixes. The bug is open.

**How it showed.** Kafka Streams trimmed its repartition topic up to its committed offset, and every disk was lost a second later. The restore took the group back below the log start, and that input never reached the output.

**Cause.** A trim is archived before its answer. The commit and its output reach the bucket only with their next seals.

**Cures that were weighed.** None was built.

- A restore could lower the log start to the group's offset. That shows records whose deletion was confirmed, and the bucket may not show that the group uses transactions.
- DeleteRecords could wait until every shard has sealed what it had. That outlasts the client's timeout wherever seals are rare, and Streams' next request names a later offset.
- It could wait only for the fallbacks in that partition, and trim as far as they allow. That looks right. It needs a question from the partition's leader to every shard, since any may have such a group.

**Test.** `test_a_restore_keeps_either_a_transactions_output_or_the_input_that_was_trimmed_behind_it` is expected to fail.

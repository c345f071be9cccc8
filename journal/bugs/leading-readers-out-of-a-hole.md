# Two readers that were led wrongly out of a hole

**How it showed.** The independent tester of transactions saw a reader at `read_committed` stay in a hole while the first transaction after it was open. The independent tester of clients saw kafka-go, in a hole, read its partition again from offset 1.

**Cause.** The batch of no records that leads out of a hole was given only if the hole ended at the high watermark, though a committed reader stops at the last stable offset. And if a response that has only such a batch comes before kafka-go's deadline, kafka-go goes on after the last record that it has read in that response, which it takes to be offset 0.

**Fix.** The batch is given if the hole ends where this reader must stop. kafka-go gets none: it is known by ApiVersions v0 with Fetch v10. We found no rule for all clients. Holding the batch until the wait has passed fails for waits over 30 s, and a part of another batch after it makes other clients enlarge their fetches.

**Test.** `a_fetch_inside_a_hole_continues_at_its_end_once_the_hole_is_archived`, and `test_kafka_go_with_a_long_wait_reads_nothing_again_in_a_hole`

**Cost.** kafka-go stays in a hole until the next record, as it did with its default wait.

## A third reader

The independent tester of clients later saw kafka-python 2.0.2 raise `IndexError` in a hole, at every start. It takes the last record of each response, and that batch has none.
That release gives no name, but it stops at Fetch v4, the oldest that Weir serves. So no fetch of that version gets the batch, at the same cost as for kafka-go. The first test above shows it.

## A transaction that began in the hole

The independent tester of the operator's tools saw `weir consume` time out after `--skip-missing`. An open transaction had begun among the skipped offsets, so the last stable offset lay inside the hole, and no batch was given.
The batch now leads to wherever the reader must stop, in the hole or at its end. The same test shows it.

## A false "message too large"

An independent tester of fixes saw librdkafka report MSG_SIZE_TOO_LARGE once at a hole. It doubles its fetch size at each response that has nothing for its application, and ten of aborted records had taken that to its limit.
It exempts control batches, so its empty batch is now marked as one. Other clients keep the plain batch, since some look for a control batch's record. The same test shows it.

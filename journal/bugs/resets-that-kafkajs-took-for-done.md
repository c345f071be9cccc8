# KafkaJS reported resets that were refused

**How it showed.** `admin.resetOffsets` and `admin.setOffsets` resolved, and the offsets had not moved. It took only one broker that led none of the refused partitions.

**Cause.** The call runs a consumer with one fetcher for each broker, and resolves when any of them ends a round. Weir's refusal ended only the fetcher that owned the partition.

**Fix.** Every fetcher sends an OffsetFetch before it ends its round, so every one can be refused. But an idle one asks before the others have committed, and holding its answer back would hold theirs up too.
So the first generation's questions all get REBALANCE_IN_PROGRESS. KafkaJS waits for all its fetchers, and joins again. Then the questions are answered if every commit succeeded, and refused if not (`kafka/quirks/kafkajs/admin_moves.rs`).
The call is known by its connection, which describes an empty group and then joins it, in versions that only KafkaJS combines.

The promise of a refused call is never settled, since KafkaJS does not pass its consumer's errors on. It logs them.
Only an error from before its consumer runs would reject it, and by then it has named no offset.
After that, only a failure of its consumer's `stop()` would, and that swallows whatever a broker answers. So a broker can only choose between a false success and none, or refuse every such call, forward ones too. That stays open: `test_a_reset_that_is_refused_rejects_its_promise`.

**Cost.** One more join for each call, and a warning in KafkaJS's log. An ordinary KafkaJS consumer that calls `describeGroup` on its empty group before it runs [starts a little later](a-seek-after-describing-the-group.md).

**Test.** `test_kafkajs_is_not_told_that_offsets_moved_which_did_not`.

**A second reader** agrees with that argument. The offset is first named when no error can reach the caller any more. A broker then has only success, which would be false or would break P7, or an error that is swallowed.

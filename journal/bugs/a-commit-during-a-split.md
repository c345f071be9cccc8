# A test's commit met a split, and librdkafka gave up

**How it showed.** On a busy machine, `test_a_split_that_is_given_up_leaves_no_group_that_is_listed_and_out_of_reach` failed in its setup, just after `add-shards`: "Commit failed: Broker: Not coordinator".

**Cause.** [A split](../groups-on-added-shards.md) is logged by the shard, reported to the catalog at the leader's next housekeeping, 100 ms later, and then reaches each broker.
Until then a name that is passed on gets NOT_COORDINATOR, while FindCoordinator still names the old shard's leader. That is meant: no other shard may serve the name yet.
A new librdkafka consumer tries a commit three times in 0.3 to 0.4 s, and then hands the retriable error to its caller. The test took it for final.
With 24 threads of new consumers committing across 12 additions of a shard, 1 commit of 3,800 ended so, and 3 of 3,749 with the build of 964a6ff3.

**Fix.** The test was wrong, and the broker is unchanged. In both tests that commit while shards split, the setup repeats a commit after that one code, for 10 s at most. The checks after the restore are the same.
In the same loop, 8 commits of 19,000 needed a repeat. Each needed only one, was taken within 0.7 s of its start, and was read back.

**Test.** `commit_during_a_split` in `tests/recovery/test_restore_from_a_copy.py`.

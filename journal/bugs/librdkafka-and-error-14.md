# librdkafka showed error 14 to its application

**Found by** the independent tester of leads.

## A commit while the partition's shard has no majority

**How it showed.** The commit failed after a second and a half, though the group's shard was whole.

**Cause.** A coordinator checks a commit against the partition's end, and says 14 if it cannot learn that. librdkafka sends a commit three times, and only once if another of its partitions succeeded.
So no other code would help.

**Fix.** The broker tries again on librdkafka's behalf, and judges the commit anew each time (`kafka/quirks/held_commits.rs`).
Heartbeats wait behind a commit, so it does that for a third of the session, and 14 s at most. It does so once in an outage, or a consumer that commits after each poll would crawl on its other partitions.

**Tests.** `test_librdkafka_commits_what_it_has_read_while_that_partitions_shard_pauses`, `a_members_commit_is_held_for_a_third_of_its_session_at_most`.

**Cost.** Such a consumer stands still for up to 14 s as an outage begins, and its group's rebalance waits as long.

**What is left.** A longer outage still shows the error: `librdkafkas_commit_outlasts_a_long_outage_of_its_partition`. No hold can cover every outage, and to take the commit unchecked would allow one beyond the end.
Nor is a classic member's commit held on a connection on which it has not joined, since its session is unknown there.
A member under KIP-848 is not held at all. At first it was, and an independent tester found that it then read none of its healthy partitions for the whole outage.
librdkafka gives such a heartbeat only one interval, and then connects again, so each new connection was held anew. `a_commit_of_a_member_under_kip_848_is_never_held` shows that.

## Offsets at `read_uncommitted`

**How it showed.** A consumer reported 14 for [a topic that its coordinator had not heard of](offsets-from-a-coordinator-that-is-behind.md), if its assignment changed meanwhile.

**Cause.** Its request is like an admin client's, so the group's error was left in the answer.

**Fix.** Every request of librdkafka's that names partitions is now told to wait in the same way, by UNSTABLE_OFFSET_COMMIT on each.

**Tests.** `test_librdkafka_outlasts_a_coordinator_whose_catalog_is_behind`, `librdkafka_is_told_to_wait_for_offsets_in_the_way_that_it_always_repeats`.

**Cost.** An admin call that names partitions finds the error on each of them, where the whole call used to fail.

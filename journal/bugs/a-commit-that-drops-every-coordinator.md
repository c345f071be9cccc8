# librdkafka keeps dropping its new coordinator after a commit at the former one

**How it showed.** `test_a_change_of_coordinator_costs_no_rebalance_and_a_members_death_costs_its_session` failed once in ten runs on a busy machine: a record was read twice.
In a loop of its rounds, 7 hand-overs in about 170 left a member silent until its session of 15 s had ended. So they did before librdkafka was [told 14](a-coordinator-that-others-do-not-know.md).

**Cause,** by the client's debug log (2.16). The former coordinator refuses a commit with NOT_COORDINATOR. librdkafka drops it, asks who is next, and queues the commit again after 100 ms.
The question lay behind a fetch that waited 500 ms for records. When the answer came, the client gave its coordinator's connection the new address, which fails whatever is queued there with "Broker transport failure".
For that it dropped the coordinator again. By then its next fetch was waiting, so the next answer was just as late. A retry that was never sent does not count, so it went on twice a second, with no commit or heartbeat answered.

**Fix.** A fetch stops waiting once a FindCoordinator is queued behind it on its connection (`kafka/quirks/awaited_coordinators.rs`). The answer then comes before the commit is queued again.
If a busy machine makes one answer late, the next has a fresh chance. Telling the commit 14 instead was not tried: a commit that fails with its connection enters the same loop. Kafka was not run as a control.

| build | consumers that had not committed after 10 s, of 300 |
|---|---|
| before librdkafka was told 14 | 41 |
| after that | 18 |
| with this fix | 0 |

The first test had [a second way to fail](heartbeats-that-miss-each-coordinator.md).

**The fix had a bug.** It ended every fetch's wait, so a consumer that merely asked for its coordinator got less than `fetch.min.bytes`. `test_a_few_sealed_records_wait_until_new_ones_make_up_min_bytes` failed now and then.
For a while only a fetch without a minimum ended early, which left the loop open for the others.

**With a minimum of bytes.** Now every fetch ends early, and one that has too few bytes is answered with no records. The client asks again at the same offsets, so nothing can be skipped.
That alone would starve a consumer whose group has no coordinator, since it asks for one more often than its wait ends. So the connection's later fetches keep the deadline of the one whose records were left out. At first only the next one did, which [was not enough](sealed-records-left-out-without-end.md).

| with `fetch.min.bytes` of 50,000 | before | after |
|---|---|---|
| consumers that had not committed after 10 s, of 360 | 76 | 0 |

Of 600 new consumers of three small sealed records, none got them early. `test_a_few_sealed_records_wait_until_new_ones_make_up_min_bytes` passed 30 times of 30.

**Cost.** Such a fetch is answered early, and the node is asked twice for it. Records that are left out are read again, perhaps from the bucket, which can take 10 s more while `cold.memory` is short. A fetch that is forwarded from a producer's connection still waits.

**Tests.** `test_librdkafka_commits_soon_after_its_coordinator_has_handed_over`, with and without a minimum, and `crates/server/kafka/tests/protocol/awaited_coordinators.rs`.

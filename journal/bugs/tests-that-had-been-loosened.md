# Tests that had been loosened

The independent auditor of version 5 listed the tests that had been loosened or deleted. These four concern neither transactions nor moves, and could each have hidden a bug.

| what was loosened | what holds it now |
|---|---|
| Nothing read back what was written beside 200 replays. | `test_200_groups_replay_beside_the_producers_and_none_is_starved` finds every acknowledged batch at its offset. The replays' rate is still left to `scripts/figures`. |
| The fleet that overfills the table of producers had changed its shape. | `test_a_fleet_that_is_many_times_the_bound_carries_on` runs both shapes. |
| The chaos run always excuses a complaint that a broker limps. | It still does, since a shared machine does limp. `test_a_broker_that_limps_is_named_leads_nothing_and_leads_again_once_it_is_well` demands that the complaint ends. |
| The chaos probe takes a partition that a fetch leaves out for "no error". | This needed no change. The final sweep has a deadline, and the checker demands every offset of it. |

None of the stricter tests found a bug.

## The audit of version 6

**Expected failures.** About 35 named no exception, so a broken harness passed them too. Naming `AssertionError` would not have been enough, since every `wait_until` raises it.
Each now names a part of its message, and `scripts/check-expected-failures` refuses one that does not. A mark is strict only if no election and no stall can make its test pass.

| what was loosened | could it hide a loss or a wrong answer? |
|---|---|
| A seek that met an election could read any subset of its records. | Yes, a skipped record. It must now read a prefix. |
| The end of a log of single records could lie in a range. | Yes. A write in doubt could stand in for a lost one. Acknowledged offsets must now rise, and lie below the end. |
| A test of wrong buckets gave up after an election. | Yes, any failure. It now goes on, and only the known failure is excused. |
| Stalls excuse elections, and several tests wait or ask again. | No. Their checks of records and offsets are exact. |
| A producer that is not idempotent may repeat a record, and what KafkaJS drops is sent again. | No. Each leader may have one copy, every record must be there, and the order is checked. |
| Deposed leaders may leave orphans. | No. Their keys say exactly which. |
| A deleted ACL may be listed for 30 s after an election. | No. The deletion must still take effect. |
| A fetch's hold, an idle connection's memory and a short disk's hand-over have wider bounds. | No. None concerns records. |
| The oracle excuses a move in doubt whose target is lost. | No. What survivors of the source or the target hold is still owed. |
| Clocks are set right before the simulator's last transactions. | No. Everything is read and checked before that. |
| Seed 27 is left out of the disasters. | Only in its final audit, which it never reaches. Any earlier violation fails its own test. |

**Reproductions that no longer reached their question.** Eight bugs of version 5 had cases that stopped early, or expected an older behaviour.

| bug | why its case fails or stops | what holds it |
|---|---|---|
| A waiting fetch skips sealed records. | The response leaves that partition out. | `test_a_fetch_skips_no_sealed_record_when_another_partition_takes_its_room` compared two empty lists, and now reads on to the end. |
| A held produce goes to the next topic of its name. | A small produce is held only briefly. | `a_held_produce_does_not_go_to_the_next_topic_of_its_name` |
| In a revival, `admin` is told that it lacks a right. | The broker hangs up instead. | `a_request_that_outlasts_its_catalogs_incarnation_gets_no_answer` |
| One old disk cannot be read out. | `weir read-out` does that now. | `test_one_old_disk_of_three_can_be_read_out_after_a_restore` |
| A change of quota forgives others' debt. | A small produce is held only briefly. | `a_client_id_that_gets_its_own_quota_leaves_its_users_debt_as_it_was` |
| A held batch joins the next transaction. | A small produce is held only briefly. | `test_a_write_that_a_quota_holds_through_its_abort_does_not_join_the_next_transaction` is new. It fails if the shard is not told of the hold. |
| A revival does not name what it tears. | The group no longer skips. | `test_a_revival_names_a_committed_transaction_that_it_tears_and_takes_its_group_back` is new. |
| Old brokers hide records behind an open transaction. | It passed when we ran it. | `test_a_cluster_that_was_restored_from_serves_the_records_behind_an_open_transaction` |

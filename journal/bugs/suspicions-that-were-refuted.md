# Suspicions that were refuted, or had been cured

Each of these was read in the code as it was before cluster version 4. Those that were still true have entries of their own.

## Cured by another fix

| suspicion | what stops it | test |
|---|---|---|
| Maintenance takes a revival's higher archive end for proof that its own copy is archived. | [It compares the incarnation](maintenance-that-slept-through-a-revival.md). | `maintenance_that_sleeps_through_a_revival_deletes_nothing_by_its_old_catalog` |
| A start takes small segments that it cannot read for empty. | [The start is refused](small-segments-that-cannot-be-read.md). | `a_start_does_not_take_small_segments_that_cannot_be_read_for_empty` |
| A batch overtakes a refused one once the table of refusals is emptied. | [The next entry says so](a-refused-batch-overtaken-on-a-slow-link.md), and every ledger counts afresh. That entry's proposal cannot fail, since the lead and the room are checked in the same step. | `a_full_table_is_never_emptied_in_silence`, `the_next_entry_says_that_refusals_were_forgotten` |
| So does one on a link that stalls twice for 8 s. | Time alone no longer ends a refusal. | `later_batches_are_held_back_for_as_long_as_the_refused_one_keeps_coming` |
| The late claim of an interrupted restore fences the old cluster. | [A cluster that starts again fills that segment](a-restore-that-looked-only-once.md). The claim still wins if it lands first, or if the cluster has kept its leader and archived nothing. What was not sealed then stays on the old disks, as after any restore. | `an_idle_cluster_that_is_started_again_defeats_a_claim_that_is_still_on_its_way` |
| A draining follower seals entries that were replaced. | [It reads back only what its disk holds](a-drain-that-read-replaced-entries.md). | `a_range_is_read_back_only_once_the_disk_holds_all_of_it` |
| A late `Retire` ends a later drain. | [It carries a version](a-late-retirement.md). | `a_retirement_that_comes_late_does_not_end_the_next_drain` |
| A user that a revival lost passes for a later one of its name. | [Its connection is closed](access-rules-after-a-revival.md). | `test_a_user_who_is_deleted_after_a_revival_loses_its_connections` |
| `weir user create` or `delete` acts on an old view. | [Both send the version that they saw](commands-that-acted-on-an-old-view.md). | `test_weir_user_create_does_not_replace_the_password_of_a_user_that_exists` |
| `weir topic delete` or `weir group advance` keeps only a name while it waits for "y". | One deletes by id, and the other checks the id after the question. | Only read. |
| `weir move --cancel` or `weir upgrade finish` believes a stale broker. | Both wait until their broker has applied a barrier. | Only read. |
| A deletion of a group's offsets is sent twice. | [It is sent as a group's deletion is](a-group-deleted-twice.md). | Only read. |
| A `weir found` that was killed at its very end later exits with 1. | [A disk that holds the log is done](a-founding-that-was-run-again.md). | `test_a_founding_that_was_killed_at_its_very_end_is_done` |

## No bug

**`weir drain --undo` takes back a broker whose build is too old.** It must: a retired broker cannot register, so it could never show a newer build. Until it runs one it exits at its start, and is just a broker
that is down. What the catalog remembers of its build decides only whether the *next* upgrade may be finished. `test_a_retired_broker_that_is_taken_back_serves_only_on_a_build_that_knows_the_version`.

**A restored cluster takes trims, purges of topics and deletions of groups before `weir resume`.** Each of those is somebody's request, and an operator may have to repeat one that the disaster undid. The cluster itself expires and purges nothing,
and no record leaves the bucket, since every task that deletes waits for the resume (`Maintenance::tidy`). This was only read.

**Late deletions, and writes to the bucket that are made twice,** had been tried once and did no harm. They now have tests, in `tests/cluster_faults/test_late_deletions.py`.
Seals, hand-overs and plans on a link that holds them are left to the simulator.

## Still unexplained

The waits of 25 s [behind a full link](../handing-back-over-a-full-link.md) did not show again. Six runs of that entry's command, with logs of 512 MiB on eight shared cores, had slowest waits of 3.3 to 4.9 s.
Before, two runs in twelve had such a wait, so six good ones do not prove a cure.

# The tests that went with version 5

**Problem.** Of the tests at b988c235, 276 had no namesake at 4876e970. A redesign deletes a mechanism's tests with the mechanism, although the case that a test staged may still be promised.
So each old test was held against the commit that removed it, and against today's tests.

| what became of it | tests |
|---|---|
| It was renamed, or became a parameter. | 139 |
| Another took its place, which is as strict about today's behaviour. | 61 |
| Its subject was removed. | 48 |
| Its case was lost, and is back as a unit test. | 9 |
| Its case is still lost, or is tested less strictly. | 19 |

| removed subject | tests |
|---|---|
| [Cluster versions 1 to 3, and the lists of early builds](running-at-two-versions.md) | 22 |
| [A single broker that grows while it runs](a-single-broker-or-three-voters.md) | 9 |
| [Skipping by the clock in a restore](eras.md) | 8 |
| [Guessing a revival's survivor](bugs/a-revival-names-what-it-gives-up.md) | 3 |
| [The turn that heavy connections waited for](fair-shares.md) | 3 |
| [An object for each topic that expires](erasing-from-shared-objects.md) | 2 |
| [The bound on evicted producers](one-table-of-producers.md) | 1 |

## What is back

All nine pass. Three cover the records that are withheld from librdkafka while it asks for its coordinator. That rule [was deleted and then restored](a-fetch-whose-records-are-not-ready.md), but these tests were not.
Three cover many revocations at once, and two of those failed at version 3. The others cover stuck heavy producers, ids after a restore that gave up segments, and a deadline for compaction at version 4.

## What is still lost or weaker

All of these ran on real processes. For the last column, the old test was adapted to today's commands and run once, but not kept.

| case | tests, and their files at b988c235 | what covers it now | one run |
|---|---|---|---|
| A retry is stored once if a restore, or a revival from the bucket alone, meets its partition's move. | 3, `test_retries_after_an_early_move.py` | They ran only at version 3. A system test revives from a survivor, and a new unit test shows that the catalog keeps the producers. | passed at version 5 |
| The same holds if the move overtakes a revival. | 1, `test_a_revival_that_a_move_overtakes.py` | It ran only at version 3. That unit test has the same order of commands. | not run |
| Damaged checkpoints are repaired in a restored catalog of five voters, also after a power cut or with a link down. | 3, `test_restored_by_an_earlier_build.py` | The remaining system tests have three voters, and neither fault. | passed at version 5 |
| A single broker grew at version 4 while the bucket was down, or its disk was copied as it grew. Then its old disk comes back. | 5, `test_forked_disks.py` and `test_unarchived_growth.py` | The system tests copy the disk before a growth that goes smoothly. | four passed; the voter that was only chosen, and the variants in which the others are gone, were not run |
| A last survivor retired its peers and grew again, at version 4. Then its old disk comes back. | 2, `test_unarchived_growth.py` | Version 5 refuses that drain. Unit tests show that such a disk neither answers a retired broker nor takes it back. | not run |
| A late change, or a deleted user's request, is refused before an upgrade is finished, and other users are served. | 4, `test_late_changes.py`, `test_revoked_users.py` and `test_open_connections_at_a_lagging_broker.py` | They ran at version 3. The same cases run at version 5, but not at version 4. | passed at version 4 |
| 900,000 producers take bounded memory. | 1, `test_backlog_memory.py` | Its successor sets the retry window to a second, so it does not measure a table that stays full. | not run |

**One adapted test failed, and showed no bug.** It revives a catalog whose damaged voters wait for a peer that is down, as they did at version 3. Today they repair themselves in under a second, so the revival was rightly refused.

**Two promises became narrower, and their tests with them.** A FindCoordinator now releases fewer than `fetch.min.bytes` to every client but librdkafka. And a single broker's old disk must usually be wiped, where it used to catch up.

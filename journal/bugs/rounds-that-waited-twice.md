# Compaction stood still through rolling restarts over a slow bucket

**Found by** [the simulator](../checks-of-the-promises.md#the-new-features-together), where each request takes 2 s and a broker is killed every 30 s.

**How it showed.** No round ended in two minutes. Of the 48 seeds from 780000 of `--reshaping --wild compaction,slow-bucket`, one failed.

**Cause.** A round waited for the catalog's archive before it read, and again before it recorded. Each wait took 5 to 55 s, so its broker seldom outlived both.

**Fix.** A round reads at once, and checks before it records that its catalog has been archived with no revival between. The second wait proves that anyway. It now runs beside the read-back.
A revival can then leave an upload that is two revisions ahead, so the search for orphans voids those too.

**Options that were not taken.** An older catalog that is already archived lacks the broker's own last round, and a broker that has just started has none. To keep an interrupted round, the catalog would need a second kind of prefix that nobody may read yet.
We also built shorter rounds for a broker that has just started, and reverted them. Racing compactors made 5 to 20 revisions with them and 4 to 18 without, and a broker that keeps restarting no longer got to every partition.

**Result.** None of those seeds failed in either of two builds. Of each seed's four periods of 30 s, compaction got further in one for 3 seeds, in two for 27, and in more for 18. An interrupted round still keeps nothing, so faster failures can still stop it.

**Cost.** While the archive is stuck but uploads work, each job leaves one upload that waits.

**Tests.** `a_round_does_its_work_while_the_archive_waits_but_records_nothing` and `compaction_goes_on_through_rolling_restarts_over_a_slow_bucket`.

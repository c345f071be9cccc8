# Batches that grew younger until a restart

The independent tester of producers found it. After a rolling restart and one very late copy of a batch, the next leader served acknowledged records at other offsets.

**Cause.** In memory, a row leaves out a time that equals its own. If a failover took less than a second, that held for the old leader's batches too.
The short way for a steady producer then raised the row's time, and theirs rose with it. Reading a checkpoint changed when that ended.
So each replica forgot those batches at its own time. One stored the copy, while another took it for a duplicate.

**Fix.** A row now says that it shares its time, and takes the long way once before that time changes. That begins at the assignment that announces cluster version 6,
because until then older builds apply the same log. Meanwhile a new leader dates its first batches one second after the old leader's last, so a failover makes no such row on any build.

Always writing the time would have been simpler, but it would have needed the version wherever a row is written or read.

**Tests.** `a_replica_that_restarts_forgets_an_earlier_leaders_batches_when_the_others_do` and `at_version_5_a_new_leader_dates_its_batches_so_that_restarts_change_no_row`.
The simulator had missed the bug because it judged only answers. It now compares every checkpoint that any replica encodes or rebuilds (`sim/world/agreement.rs`).
That alone missed the bug in 400 seeds, since few runs outlast a retry window. So it also holds each ledger against what a restart would make of it.
`scripts/plant` has the bug as `earlier-leaders-batches-grow-younger-until-a-restart`.

**Cost.** The short way tests one more bit. At version 5, each change of leader can shorten the retry window by up to a second.

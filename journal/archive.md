# Archiving the catalog's log in the bucket, and pruning it safely

**Problem.** A range counts as sealed only once the catalog's record of it is in the bucket. That log
must be written by whoever leads, must not fork when two believe they do, and must not grow for ever
(more than a slot a second at peak).

## What is archived
Commands, not Raft entries. The state machine keeps the accepted, unarchived commands in its own state
(the *backlog*). Reading them back from the Raft log was the other option (reasoned about, not built):
it ties that log's truncation to the bucket, and a new leader that came from a checkpoint may not have
them. Rejected and no-op commands are left out, and so is `Archived`, or an idle cluster would archive
its own archiving for ever.

The backlog is capped at 8 MiB, and 16 MiB for what digs a cluster out (seals, registration, seeds,
placement, revival). The catalog is copied after every command, so the backlog is kept in pages of 256.

Cost of one `apply` in µs, with an older copy alive, including the next copy (release build, a
throwaway program, a busy machine, so medians; only five ranges of history for each shard):

| | 4,000 partitions, 100 topics | 40,000 in 1,000 | 40,000 in 10,000 |
|---|---|---|---|
| `Seal` of 400 partitions | 124 | 253 | 213 |
| `Archived` | under 1 | 2 | 1 |
| `CreateTopic` | 10 | 37 | 184 |
| `ReserveProducerIds`, backlog growing to 50,000 | 6 | 6 | 4 |
| building one brief | 11 | 177 | 289 |
| `Revive` (one sample) | 430 | 1,467 | 2,133 |

Single samples reached 1 to 5 ms. `Revive` and `Resume` touch every partition; they follow a disaster,
so they were left slow.

## Pruning frees a name
Create-only protects a slot only while it exists. Whoever is behind can fill a pruned slot and think it
is at the head. There are four such parties:

| who | why it is not believed |
|---|---|
| a paused leader | `Archived` names its slot, and the catalog accepts only its next one. Slots are pruned only below that. |
| a survivor of an older generation | A generation prunes only its own slots. Keeping just the claim is not enough: the survivor may not have heard that the slot *before* the claim was written, and would refill that one. |
| a cluster whose every disk is an old copy | Raft cannot help. After its first write a keeper lists the snapshots; one beyond its slot means it was overtaken. |
| a restore that paused before its claim | The same listing, after the claim. It then reads the archive again. |

Listing after *every* write would be the simplest rule, but adds a request to every seal (reasoned, not
measured). Once for each keeper is enough, so a seal costs one PUT and nothing else; a test counts them.
Never pruning was the other option: tens of millions of objects a year.

Taking out each of the last three guards makes a test fail. The restore's guard at first had none: all 41
tests passed without it, which is how its test came to be written.

A snapshot is written every 512 slots, and two are kept with all slots since the older, so one damaged
snapshot costs only time. The price of the second row is that each restore leaves the old generation's
last thousand or so slots in the bucket for good.

## The folders of the bucket

| under | is | goes |
|---|---|---|
| `objects/` | records, checkpoints and the index. Each key names its cluster. | as above |
| `prefixes/` | what [compaction](compacted-prefixes.md) has left of records | `backup.window` after a later round has replaced it |
| `archive/` | the catalog | behind two snapshots that are older than `backup.window`. The first segment is written again if it is lost. The few tiny objects that a restore leaves under `intents/` and `notices/` stay, and so does one under `home/` that names the bucket. |
| `horizons/` | up to 18 dated copies of the catalog, which say what may be deleted once they are `backup.window` old | when the next is that old |
| `markers/` | one for each broker, to show the others which bucket it has; while some upload fails, also a trial object of that size | at that broker's next start; a trial at once, or else after the last |
| `stops/` | each broker's [proof of a clean stop](../docs/operations.md#restarts-and-reboots), and its claim: four tiny objects at most | at that broker's later stops. A generation's last ones stay after a restore. |
| `heartbeats/` | the time, from each broker every minute, so that `weir restore` can tell that the cluster ran lately | after 15 minutes |
| `roll-call/` | `weir restore`'s question whether the cluster runs, which each broker looks for every 4 s, and the answers | when it has its answer |
| `probe` | a test of create-only PUTs | never |

# Dropping cluster versions 4 and 5

**Problem.** One build ran at versions 4 to 6, behind 199 gates, and version 7 was about to add more. Every change had to be thought through at each version, and CI built two earlier releases to run beside.

**Choice.** A build runs at versions 6 and 7. The decoders stay, and so does what depends on the founding version, such as the archive's keys.

## Logs that start from an older checkpoint

a3d1acb5 takes no checkpoint when it finishes an upgrade. So at version 6 an idle shard still starts from its checkpoint of version 4, and then applies assignments and changes of leader by that version's rules.
A shard that has never sealed starts from an empty checkpoint, and only its first assignment shows its age.

| option | verdict |
|---|---|
| Keep the old rules for replay only. | It keeps nearly all of them: about 35 gates in the catalog, and the 1,500 lines of version 4's producers. |
| Convert an old checkpoint when it is read, and apply the rest by today's rules. | A replica of a3d1acb5 converts at a later entry, so the two would hold different rows. |
| Refuse, and give steps that a3d1acb5 can carry out. | Chosen. |

A new topic with as many partitions as there are shards has one on each, so one record in each partition makes every shard seal. The catalog's snapshots come from the loop that b988c235 needed too.

The disk is checked before it is written, and the bucket before a restore writes. Neither check can see a peer's log, so the shard itself also refuses every entry after an old checkpoint, and an old first assignment.
An old checkpoint can still be read, since a restore from an incomplete copy takes its groups and producers from whichever checkpoint it finds.

Finishing version 7 makes every shard seal, and the catalog's log and the archive take a snapshot. The command does not wait for those, since a broker that is down takes its own later.
The archive's rule also serves at version 6, so a broker no longer asks the bucket for its snapshot as it starts.

## A wrong guess: that no log at version 6 uses version 5's rules

A ledger learns the version from its first assignment, and a cluster that has never had a topic makes none. Groups can form in it, and transactional producers can start.
a3d1acb5 judges those by version 5's rules, so this build must too. Three such rules remain: the more generous share of the groups' room, the bounds and timeout of transactional ids, and a clock that adds up the ages of ranges.
They ask whether the ledger `is_assigned`. A later release can delete them once a new cluster assigns its shards at once.

## A damaged log and a fork from version 4

A single broker that grew at version 4 kept its generation. So its old disk could run alone against a bucket that was put back, and seal there. A damaged log of the real cluster could then take that checkpoint, if it had lost the headers that tell the two apart.

This build starts on no such disk, and no replica takes a checkpoint from before version 6 in place of its log. To refuse `weir upgrade finish` for such clusters was rejected, since it would demand a restore.
To refuse whenever the headers are lost was rejected too, since a single broker could then never mend a damaged entry that is sealed.
One way remains in theory: an operator takes the old disk itself through the whole upgrade, alone and against the old bucket, and later revives the real cluster's catalog from that bucket.

## Whether version 6 is still a3d1acb5's

The independent tester of upgrades had the simulator run at version 6 throughout, and recorded every entry and command that this build applied.
The shard and the catalog of a3d1acb5 then applied them again. All outcomes, checkpoints and catalogs were the same, byte for byte, over 274,000 entries, 35,000 commands and 74 first checkpoints after a disaster.
That does not cover what only a leader decides, nor a shard that has had no assignment. Those were tried in real clusters of both builds, which were rolled forward, back and forward again.

Two removed tests had covered code that still runs: the clock of a shard that has had no assignment, and the conversion of a hand-over from version 4. Each has a test again, among the shard's samples.

## What it meets

| feature | what happens |
|---|---|
| a seal | Finishing the upgrade cuts a range on every shard that has had an assignment. |
| a move | A hand-over in version 4's format is still converted. |
| a restore | It refuses an old snapshot or checkpoint before it writes. One from a copy no longer raises the version. |
| a revival | An assignment from a catalog that had lost the upgrade changes no rule of a ledger that has it. |
| a slow bucket | `weir upgrade finish` reads the archive's snapshot only in a cluster that was founded before version 6. |

# A build runs at two cluster versions

**Problem.** One build ran at versions 1 to 4. Each released version's rules were frozen, so a fix could only go into the newest, and eight known issues existed only below it.
Stand-ins had grown for the missing fixes: a guard in proposals, a barrier before changes, and a revival that sealed arrivals. The early builds of three versions were listed by commit.

**Choice.** A build runs at its own version and the one before. Removing the rest deleted 2,454 lines and added 511, tests included.

## What must be refused

A cluster at version 4 may still replay commands from version 3, since the catalog is a snapshot and the commands after it. These were the options.

| option | verdict |
|---|---|
| Keep the old rules for replay only. | It keeps the lists of early builds, by which versions 2 and 3 are replayed. |
| Demand a snapshot of version 4 in every log. | It is more than is needed. A shard's ledger never asks the version: its leader decides, and the entry says so. |
| Demand one only of the catalog, on each disk and in the archive. | Chosen. The fixtures of versions 1 to 3 are served whole. |

b988c235 has no command that takes a snapshot. Its log takes one after 16 MiB of entries or 32 terms, and its archive after 512 segments.
Restarting the leader 32 times would do nothing for the archive. But it logs and archives the removal of an unknown setting, whose name may have 4,000 bytes. A name of 30,000 is refused.
So 4,500 such commands bring about both snapshots. With logs of 1 GiB and the fixture of version 3, the documented loop took 375 s on a busy machine, and this build then finished the upgrade.

A broker must start while the bucket is down, so the check of the archive at its start can be missed. An upgrade that was finished then would leave a bucket which
neither build restores. So `weir upgrade finish` demands the bucket's answer, in a cluster that was founded before version 4.

## Early builds

No field of the greeting tells all of version 4's early builds from its release: the build's name came 502 commits before the release, the checksum 139, and the last early build 53.
So the list of those to refuse became a list of one to accept. Later builds say in their greeting which version they know, and need no list.
The cost is that the 52 finished builds before the release must also go through it.

## A log that version 3 restored

Its indexes show no incarnation, and that outlives the upgrade. A voter with a damaged checkpoint used to keep such a log for up to a minute, until a shared shard showed its generation.
Every disk of version 4 names its generation, so that wait is deleted. CI no longer builds version 3, so a fixture holds the state.

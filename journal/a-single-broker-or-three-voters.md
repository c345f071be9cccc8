# A single broker, or three voters

**Problem.** A sole voter's old disk cannot know that its log has grown. A dozen fixes had each taught it one more way to tell a fork from its cluster
([the first](bugs/a-sole-voters-old-disk.md), [the last](bugs/a-retired-first-brokers-old-disk.md)). They took 289 lines in two files, a command and three stored fields, and left three known issues, two of which lost records.

**Decision.** A cluster has a single broker, or three and more, and only a new generation changes which.

| kind | rule |
|---|---|
| single | Once its disk has run alone, its logs hear no broker and tell none anything. |
| larger | No log takes a client's write with fewer than three voters. |

## Three voters were not enough

The first guess was that the second rule would make every guard needless. But a last survivor's old disk can grow to three voters a second time, with other brokers that have empty disks.
And it need take no write to do harm: it elects itself in ever higher terms, and its learners are the true voters, who then take its log.
The model in `crates/testing/models/src/regrowth.rs` has five rules, and loses a write without any one of them.

| rule | without it, the old disk |
|---|---|
| A write needs three voters. | lacks a write that it alone had |
| A sole voter promotes nobody until the archive has every registration. | knows neither the new voters, nor that it is behind |
| Without a proof, it is mute while the archive has what it has not applied. | elects itself before it finds out |
| Without a proof, it waits for every broker that it knows. | misses the voters that came back under their old ids |
| It takes no vouch. | overrules them on the operator's word |

The second is what is left of `growth.rs`, in four lines. Newcomers now get the catalog at once, as learners, so the bucket check needs no exception for them.
Taken literally, the third blamed a current disk that lost power between a segment's PUT and the entry that records it, in 1 of 40 simulated growths. A current disk lacks one segment at most.
So with just that one lacking, a sole voter waits for the brokers that join in it, as for those that it knows.
The fifth costs a rebooted survivor a second revival, and so a second hole, unless the lost brokers come back under their ids.

## How a single broker grows

| option | |
|---|---|
| Seal everything at the stop, and restore without a hole | A stop has 5 s, and a backlog can take hours. Not built. |
| Run the broker inside the command until all is sealed | It needs a sign that nothing is left, and the disk must then be emptied. Not built. |
| Begin a new generation on the same logs | Chosen. |

The command claims the proof of the clean stop, archives what only its catalog has, claims the next segment, and rewrites the catalog's log in one write. The shards do not notice.
Both claims bear a number that follows from the proof, so a second run finishes the first. Without the proof the disk may be an old copy, and a restore's hole is needed.

## The disks of version 4

They promised nothing: a cluster that grew then has the lineage of its first broker's old disks. Changing the lineage at the upgrade would shut those out only afterwards, and would have to pass through every open connection.
Instead the old disk shuts itself out, under this build at either version. The stored word for "a fork is possible" is read as "has run as a single broker", so no format changes, and a rollback to the previous release reads it rightly.
One function in `node/version_4.rs` lets such a disk see that it was outgrown, so that it stops. No other broker's safety rests on that.

**Cost.** Such a disk must be wiped, unless it is from its broker's very first run. Before, one from the run in which the cluster grew caught up too.

## What stays

A single broker without a proof still [waits for the bucket](bugs/an-old-disk-that-heard-nobody.md#why-it-has-to-wait). Its disk is the same, byte for byte, as a copy from before `weir grow`, or from before the last seals.

## What `weir grow` keeps

Every record, offset, producer and user is kept, and there is no hole. The cluster begins a new generation, so any earlier copy of the first disk is of no more use. `weir dev --brokers 3` takes the steps by itself for a folder that has a single broker.

# Placing consumer groups on shards that are added

**Problem.** A group's shard was its name's hash over the *founding* shards, for good. A cluster that tripled had all its groups, their limit and their work on the first third.

| option | verdict |
|---|---|
| Hash over all shards, and move the groups | Each move is a hand-over between two logs, with a restore possible at every step, for offsets that must never fall. Reasoned. |
| The catalog names each group's shard | No group could begin while the catalog is down, and 300,000 names are in every copy of it. Reasoned. |
| The old shard keeps a forwarding note for each new group | FindCoordinator must ask it every time, so the group needs two shards to be up. Reasoned. |
| **Each old shard passes on the names that it does not use** | Chosen. |

We first meant to leave this undone, believing that it needed one of the first three. What makes the fourth small is the jump consistent hash. It gives each name a rising list of shards,
and growth only ever sends a name further along its list. So each shard can decide alone, at its own time, and no old shard ever receives a name from another.

1. The shard's leader logs a *split*. At that entry every replica notes the hashes of the groups that would go, keeps those, and refuses all other such names, in reads too.
2. The leader reports the split to the catalog, and from then on clients are sent to the next shard.

Between the two, a new group with such a name is told "not coordinator", and retries. That takes about a tenth of a second, or as long as the catalog is down, so no split begins while the catalog has no leader.
The catalog grows by up to five bytes for each group that stayed, and by nothing for later ones.

**Disasters.** The catalog may lose a split that the shard has: the leader reports it again. The shard may lose one that the catalog has, by going back to its last seal. Splitting anew would then keep
other names than the catalog thinks, and some would be refused everywhere for ever. So it adopts the catalog's. Waiting for the seal before the report would also do, but names would be refused for a minute.
A split counts only shards that have started, because only those are sure to be in the archive.

The simulator's groups now begin one after another, so that some are older than an added shard and some younger. 800 seeds that change shape, with 377 disasters, ended with 2,041 groups on added shards and broke no promise.
With a split planted that keeps no group, 23 of 40 failed.

# Emptying a full log that can commit nothing

A shard stayed "116% full" for good, with a majority and the bucket up. Its smallest voter was down, a new leader had never heard that
voter's quota, and the log outgrew it. Then it came back and another died. Only a brief in the log could free it, and that lay behind
entries for which it had no room.

[An earlier entry](reserving-log-space.md) lists five other ways to the same end, each closed by keeping room for that brief. Once quotas follow
the disk, no such rule can hold: a voter's disk can shrink while it is away.

## Options

| option | why not, or why |
|---|---|
| Remember each voter's quota | Done: `log.capacity` is in the catalog. It prevents the case that was seen, but not a disk that shrinks. |
| Let a follower overdraw (reasoned) | It may not have the disk. |
| Replace the small voter (reasoned) | That takes a commit too. |
| **Need no commit** | A closed range is committed already, and the catalog's word that it is sealed is a committed fact. |

Two changes were enough. A replica drops a range when *its own* copy of the catalog says so. The ledger does not change by that, so replicas
need not agree on when. And a replica that waits for room seals its closed ranges by itself, if the shard has had no working leader for 2 s.
An elected leader cannot be relied on for that: after a power loss, replicas that have no room to finish their copies elect nobody.
The catalog takes whichever seal comes first, as it always has. The objects' names need a term that no leader has, so 31 bits of one are drawn at random.

The rule that a brief must free as much as it takes is gone, and with it the limit on a brief's size. So is the rule that a new replica
waits for the others to shrink.

## What it turned up

- A brief over a sixteenth of the quota made an idle shard seal for ever: it was a range by itself, and each seal brings a new brief. A test that had
  been just under that size hung once checkpoints came off the quota. The latest brief no longer counts toward a cut, unless the next is waiting.
- A moving partition's freeze ended when its range was dropped, which used to be the moment at which the ledger heard of the seal. It now goes by the ledger.

What remains is the open range, which cannot be sealed until its cut commits. So ranges are cut by the smallest voter, and every log owns room for one.

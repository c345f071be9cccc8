# Deletions that can be undone

**Problem.** A repeated deletion has the same bytes as a new one. Six entries of this journal add guesses at which is which, from [the first](a-deletion-that-its-client-repeated.md) to
[the last](a-client-that-stood-still-as-it-closed.md), and a proxy that loses an answer still beats them all. No guess helps an operator who typed the wrong name.

**Decision.** A deletion can be undone for a day. The guesses stay, since a repeat that is refused needs nobody to notice it.

## Topics

| option | verdict |
|---|---|
| Rename it to a reserved name | Every path that lists or matches names would have to hide it, and a leader whose catalog lags would still take records for it. |
| Seal it, and then take it out of its shards | It needs a second protocol like a move's, which waits for the bucket. It forgets producers, so a retry across the deletion is stored twice. |
| Leave it in its shards, closed to clients | **Chosen.** Sealing, holes and restores treat it as they treat an idle topic. Nothing is copied. |

Only the third was built. It costs a deleted topic's rows in the catalog, the assignments and the checkpoints, so deleted topics have limits of their own.

**A topic can now change its name,** which two rules had assumed that it could not.

- A broker whose catalog lags knows the topic by its old name, and would put in it the records of that name's heir. So the ledger knows the version of the last undeletion, and a leader whose catalog is older refuses clients.
- A member's fence lets through every topic with a lower id. The usual repair deletes the accidental heir and brings the old topic back, which would then get the heir's position. So an undeletion uses up a topic id, and the fence goes by that.

**What failed.** At first the catalog's leader purged the excess, and creations waited if it fell behind. That let deleted topics hold up a live one, so now the deletion itself purges the excess.
Nor are fixed limits enough: under them, a test's log of 1 MiB took no more topics after 3,500 had been created and deleted. So the limits shrink with `log.capacity`.

## Groups

Each deletion is kept by itself. Merging them by the higher offset looked simpler, and is wrong: a group at 1,000 is deleted to start over, reaches 300, and is deleted again by a repeat. It would come back at 1,000, and skip 700 records.

Offsets in a deleted topic could have stayed in their groups. They would then count against the owner's share, and keep an empty group listed. So they are set aside too,
and the entry that brings the topic back restores them in one step. Anything slower would let a consumer be told that it has no offset.

That step holds up its shard. These are medians of five runs of `crates/core/group/examples/longest_steps.rs` on a busy machine, near a shard's limits:

| step | one offset at a time | in bulk, as now |
|---|---|---|
| A group of 200,000 offsets is brought back. | 63 ms | 17 ms |
| A topic is brought back to 260 groups of 4,000 offsets. | 215 ms | 63 ms |
| A topic is brought back to 29,000 groups of 20 offsets. | 87 ms | 80 ms |

## What the simulator misses

Four bugs were planted. The simulator caught a purge at half the window, in 7 of 8 seeds. It missed the three that need a leader whose catalog and log disagree about a deletion or an undeletion.
So `crates/core/node/tests/alone/stale_catalog.rs` stages those, and fails for each.

## A shortened retention is not undone

A change of `retention.ms` that the network holds back can undo a later one, and retention then removes records. No broker can prevent that: the request is a valid one, on an open connection,
and Kafka's protocol gives it no version or time.

A broker could keep such records for a day. To give them back it would have to lower a log start, which clients, the ledger, the cold reader and a restore from a copy all take to rise only.
Delaying the shorter retention by a day instead would break the common way to empty a topic, which is to shorten its retention for a few minutes. Neither was built.

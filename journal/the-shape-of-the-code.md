# Folders, one policy for a fetch, and which invariants are asserted

One crate had 53 files at the top of its source. There was a `fetch` of 136 lines whose result eight steps corrected, and there were
38 functions of over 70 lines. The changes here were to alter no behaviour.

**The evidence for that** is the simulator's fingerprint of a whole run. For 59 seeds, one for each plan of `scripts/seeds` and six more with
Kafka's clients, it was the same before and after.

## Folders

A folder for each subject, with both its types and its commands, would make circles of imports in the catalog: `Catalog` holds the types, and the
commands need `Catalog`. So the commands are in `apply` and `disaster`. For the same reason `broker/versions.rs` and `kafka/received.rs` stay
outside the modules that date requests.

## A fetch

One pass over the partitions cannot do. Whether a partition without records is refused depends on how many bytes the others have kept after
their checks. So `finish.rs` has two, and the search for aborts, which waits for the bucket, comes before both.

Callgrind counted the instructions of `fetch` in a release broker, over 1,000 full fetches of 50 partitions with a record each: 116,431 for each before,
and 116,546 after. Fetches in a session were not counted.

## The simulator's node client

It and the broker's already shared `Router`. They now share `Requests` too, in which tasks wait for replies and withdraw requests.
The rest stays apart. A broker posts its mail once for each turn of a thread, and the simulator posts at once, so to share that would give every
fixed seed another run. The four short methods that call the cold reader are still written twice, since `weir-kafka` does not link it.

## Assertions

A release broker aborts at a failed assertion, so one is added only where it follows from the code.

| invariant | what a release broker checks |
|---|---|
| I1 | Each entry of a shard and of the catalog is the very next. This is new. Only the simulator compares replicas. |
| I2 | Entries in flight are in the log's order, and each batch has one reply slot. |
| I4 | No partition is read before its leader is confirmed, and rounds are confirmed in order. These ran only in debug builds. |
| I6 | Nothing. A replica also drops a range that a peer has dropped, before it hears of the seal, so it has no bound of its own to compare with. |
| I7, I9 | Checksums, and that a response continues its offset. A failure is an error or a withheld response, and no abort. |
| I8 | Each deleted key names this cluster. This is new. That the cluster is writable is not asserted, since it can be fenced meanwhile. |
| I11 | A write fits its segment, and no live byte is written over. |
| I12 | Only a current disk campaigns or leads. |
| I13 | No upload begins without the others' word on the bucket. |
| I14 | A repair puts back only what the log holds, and no committed entry is dropped. |

I3, I5 and I10 say what does not wait, what is bounded and what is kept apart. No single place can check them.

## What stayed long

Most of the functions that still have over 70 lines are one `match`, which converts a message or hands an event on.
The only duplicate worth removing was the options of six commands. Version 6's rule for sequences repeats some lines of version 7's on purpose, so that it can be deleted whole.

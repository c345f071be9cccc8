# Model checking of rejoining and sealing, and a review of the safety core

**Problem.** The rule for rejoining had been checked for three fixed members. Its rules for changes of membership, and those
of the archive, were only argued. Someone who had written none of it read the core line by line, and then modelled what the
code does (`crates/testing/models`, with `stateright`).

**How the models stay small.** Neither has a network. In `rejoining` a request and its reply are one step, and what a late
reply sets off is another. In `sealing` there are no leaders, only decisions that are carried out at any later time, which
covers a deposed leader, a pause and a late PUT at once. A model with messages in flight was not tried. Searching wide first ran
out of 4 to 6 GB on the larger bounds; deep first needs far less, so it is used unless a counterexample is wanted.

## What was wrong

The leader already withheld a promotion from the learner until most old voters held it, so that a leader that loses its disk
can rejoin by asking the old voters. There were three ways round that. Each has a story in the replica's tests that failed.

| | Found by | Cure |
|---|---|---|
| With voters A and B, promoting C at once committed whatever A and C shared. A is wiped, asks B, and the entry is gone. | the model's first run: 10 steps | C's progress is reset, and its acknowledgements ignored while it is withheld |
| A mute C copied the promotion from the best log, and could stand. | reading; the model gives 17 steps | it waits until the old voters have settled that |
| C's vote elected A in a term that B never heard of. After a wipe the term had a second leader. | reading, prompted by the first; 13 steps | the vote does not count while the old voters are even in number |

The first and third need an even number of voters, which every catalog has as it grows from one to three, or from three to five.
The price: until a promotion is known to be committed, an election needs a majority of the old voters. Joint consensus was
considered, and would not do alone, since a candidate that the rejoining replica never asks can still win with its old vote.

Reading found four more, each with a test that failed:
- A shard whose disks had all gone back in time handed out sealed offsets again. It now stops, and says to revive it.
- A brief or a cut that did not fit in the log ended the process, and did so again at each restart.
- A catalog command that a checkpoint may have held was called unwritten (I2).
- After a restore or a revival, a search by time failed until the partition had sealed another record.

The sealing model found nothing wrong.

## Exhaustive runs, all safe

`cargo run -p weir-models --example explore` takes these bounds.

| Replicas | First voters | Terms | Entries | Changes | Lost disks | Restarts | States |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 0 | 1 | 1 | 2,019,950 |
| 3 | 3 | 2 | 2 | 1 | 1 | 1 | 6,354,386 |
| 3 | 3 | 2 | 3 | 1 | 1 | 0 | 2,162,818 |
| 3 | 2 | 2 | 3 | 1 | 1 | 1 | 9,249,226 |
| 3 | 2 | 2 | 3 | 1 | 2 | 0 | 1,337,254 |
| 4 | 3 | 2 | 2 | 1 | 1 | 0 | 15,053,174 |
| 4 | 3 | 2 | 2 | 2 | 1 | 0 | 18,860,277 |

| Ranges | Commands | Decisions under way | Restore | States |
|---|---|---|---|---|
| 2 | 3 | 1 | yes | 1,811,655 |
| 2 | 3 | 2 | yes | 18,091,994 |

In the last rejoining run the two changes fill the log, so no later term commits after both.
Three terms with three entries, and four commands with a restore, did not finish. `cargo test` runs smaller bounds in 38 s on
two cores. It shows a counterexample without each of sealing's nine rules, and without ten of rejoining's first fourteen.

**The other four.**
- *The fence* and *an answer that waits for the disk* cover for each other: only without both is a commit lost. The expectation
  was that the fence alone would be needed, as it was in the first model, whose answers spoke only of what was synced.
- *Probation* is needed, but that takes four replicas and two changes: 13 steps, found after 7,815,857 states, which is too
  many for `cargo test`.
- *Withholding until an entry of the leader's own term* rests on an argument: the counterexample worked out by hand takes five terms.

## Two wipes at once

Two of four voters used to be a lost majority always. That was [relaxed](simulator.md#a-removed-voter-that-counted-as-a-lost-disk) on an argument
about commits alone, so the model was taught to wipe two disks at once (`explore THREADS wiping 4 4 2 2 1 2 0 0`). Reading had found nothing wrong.
The model gave a term two leaders, after 39 million states:

1. A proposes to remove D. D campaigns, and C votes for it. C is wiped, and A and B tell it of the old term.
2. B votes for D too, which wins with the vote of C's lost disk. D is wiped, and answers C that it knows nothing.
3. C rejoins in the old term, and wins the same term as D did, with A, among the three that remain.

| option | verdict |
|---|---|
| Take the relaxation back | One lost disk would again stop a shard whose replica is moving. |
| A candidate gives up when a peer whose vote it counts has a new boot | Chosen. A leader already forgets that peer's acknowledgements. With three voters it never happens, since the first vote wins. |

With that, nothing breaks in 172,649,353 states (4 voters, 2 terms, 2 entries, 1 change, 2 wipes, no restart). Nor with 3 first voters (139,087,942),
or with 2 changes (231,401,663; too few entries for a later term to commit). `cargo test` shows what breaks without each of the three new rules.

## Tombstones

These came after the model, and were added to it later. A confirmed leader may dismiss any replica that is no voter, which may
drop its log at any time after. That is no fault, so a disk can be lost as well.

Without the tombstone a commit is lost in 18 steps, and three replicas are enough: C replaces B beside A, B drops its log, A is
rolled back, and A and B elect a leader. With it nothing is lost in 3,171,978 states (3 replicas, 2 first voters, 2 terms,
3 entries, 2 changes, a lost disk and a dismissal). Nor with 3 first voters (5,123,014), with a second lost disk (14,860,802), or with
a restart and 2 entries (8,855,952; too few for a later term to commit). A log is only ever rolled back to a prefix of itself, so the
loss of the tombstone's own disk, which [the promises](../docs/promises.md) exclude, may need larger bounds to show.

Writing the step down showed a gap in the code: a dismissal that was delayed until its replica had been promoted again
was believed. With an announcement of a removal that never commits, a voter would have dropped a log that its tombstone did
not cover. A replica now counts as dismissed only while its log ends within the tombstone. The model has no delayed
dismissals, and is safe at these bounds either way, so that rule rests on a story in the replica's tests.

**Not modelled:** checkpoints, vouching, damage, requests that outlive their sender, folds, and moves of partitions.

**A limit that remains.** A replica that was removed and is added again starts empty, and counts as a lost disk until it has
caught up. If a second disk is rolled back meanwhile to before that removal, that is two at once, and can go unnoticed.

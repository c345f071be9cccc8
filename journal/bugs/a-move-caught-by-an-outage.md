# A move that an outage catches

**How it showed.** The bucket failed after the catalog had taken a hand-over, and before that was archived. The partition refused reads and writes until the bucket was back (P8).
An outage of the catalog did the same. It was a known issue for a long time, and moves are automatic.

**Cause.** The source had stopped for good, and the target was told only once the hand-over was archived. Nobody knows whether the last PUT has landed, or will.
A revived catalog believed the archive. So whichever shard went on meanwhile, the revival could give the partition to the other, at offsets that had been used.

**What was considered.**

| cure | why it is not safe |
|---|---|
| Open the target at the commit, and change nothing else. | It was tried. If the PUT is lost with the catalog, the revival cancels the move. The source goes on at the same offset, and the target drops its records. |
| Give the partition back to the source after a while. | If the PUT has landed, the revival opens the target at the same offset, and the source drops its records. |
| Archive one more step first. | The last PUT before the target opens has the same doubt. |
| Open the target once every broker's copy of the catalog has the hand-over. | The copy that survives may be an old disk's. |

**Fix.** From cluster version 6 the target opens at the commit, and a revived catalog asks the shards (`catalog/doubted_moves.rs`). The target's log keeps the hand-over and the source's last seal until they are archived, and gives both back.
If the target is lost too and its survivor has neither, the source hands over again past a hole. A source is not revived before its target has answered or been revived, and `weir revive` takes the shards in that order.

The protocol was modelled first (`weir_models::moving`). With two revivals of the catalog, an old catalog that lives on, the loss of both shards and commands that arrive at any time, it has 4.8 million states. Each of its ten rules has a counterexample.

Two mistakes were found on the way.

- The first design let any `HandOver` through once the target was lost. One of the model's traces showed that a source may have gone on after a cancellation that the catalog then lost, so a late hand-over would drop its records. A move in doubt now has a new name.
- Seed 7 of the simulator's new twist showed a target that reported the source's last records as sealed, and then lost them with both shards. ListOffsets now calls an offset tiered only once it is archived.

**What is left.**

- The catalog can still fail between two of its commits: that of the source's last seal, and that of the hand-over. That is a few milliseconds, and longer for a partition whose producers go in several chunks, which the target must also have heard of.
  The partition is then down until the catalog is back. The source cannot go on by itself. Without the model's rule `FinalWaits`, it sends the hand-over, thaws and takes a record; the catalog then commits the hand-over, and the target uses the same offset.
  A cure needs the two shards to agree without the catalog, and clients to find a partition without it. That was not built.
- A partition with over 64 producers still waits for the archive. So the balancer moves none, and begins no move during an outage. `test_the_balancer_leaves_a_partition_alone_whose_move_an_outage_could_catch` and `no_move_is_begun_during_an_outage_of_the_bucket_or_the_catalog` show that.
- Two revivals must not wait for each other. So a move that would close a circle of moves waits for the archive as before. Only an operator can order one.
  That was not enough, and the rule now covers [any chain](a-shard-between-two-moves.md).

**Cost.** After a revival of the catalog, a partition that was being handed over waits for both shards, and gets a hole if the target was lost. A target's assignments and checkpoints carry the source's unarchived seals, up to 256 KiB.
A hand-over that was given back had only its last chunk of producers in the catalog, until [a later fix](a-hand-over-given-back-in-part.md).

**Tests.** `test_a_partition_that_was_being_moved_takes_records_while_the_bucket_is_down` and `a_partition_that_was_being_moved_takes_records_while_the_catalog_is_down` failed before.
`a_target_gives_a_lost_hand_over_back_though_the_source_is_lost_too` and its neighbours show the revivals, and `weir-sim run --wild hand-overs` aims every loss of the catalog at a hand-over.
`so_it_does_if_the_catalog_fails_just_before_it_commits_the_hand_over` is expected to fail.

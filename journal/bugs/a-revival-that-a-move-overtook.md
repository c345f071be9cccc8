# A revival that a move overtook forgot the partition's producers

**How it showed.** At cluster version 3, a link held a `Revive` back while a partition was handed over to that shard, and the hand-over archived. A retry of the batch at offset 1 was then stored again, beyond the hole.

**Cause.** [Before version 4](producers-lost-in-a-move.md), a `Revive` drops the shard's moves. Its survivor seals the producers of those that are handed over, and this one had not been yet.

**Fix.** Before version 4, the survivor first cancels every move to its shard that is not handed over. Either that wins, and the partition stays where it is, or the hand-over does, and the survivor sees it before it proposes the `Revive`.

**Test.** `test_a_retry_is_stored_once_if_its_move_overtakes_a_revival[before]`.

**Cost.** No format changes. Such a move has to be asked for again.

**Still open.** A move can also be begun, handed over and archived while the `Revive` is held. That takes a move to the very shard that is being revived.
The case `[afterwards]` of that test still fails with the fix, and is expected to. Two more cures were only reasoned about:

| cure | against |
|---|---|
| Reject such a `Revive`. | It does not say which moves its survivor knew of, and version 3's commands and rules are frozen. |
| Have the catalog's leader drop one that a hand-over has overtaken, as it does a client's late change. | It would narrow this further, but a survivor that lags sends copies that look fresh. And a leader of the old build drops nothing. |

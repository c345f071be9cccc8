# An aborted batch that the broker held was committed with the next transaction

**Who found it.** The independent tester who followed up the others' leads.

**How it showed.** A KafkaJS producer's send timed out under a quota, or at a full log. It aborted and began another transaction. A reader at `read_committed` got the aborted record.

**Cause.** A classic producer keeps its epoch from one transaction to the next, and the ledger goes by the epoch. The marker overtook the batch, which waited at its connection or in the proposal queue.

**Fix.** A marker refuses whatever its producer has waiting at the gate, in the proposal queue or among the commits.
A batch that has waited at its connection says for how long, and the leader refuses it if its producer has had a marker since. All of that is at the leader, so no format changes.

**Cost.** A repeated marker can refuse a write of the next transaction, which its client sends again.

**Tests.** `a_batch_that_was_held_through_an_abort_does_not_join_the_next_transaction`, `a_batch_that_waits_for_room_goes_when_its_transaction_ends`, `a_write_that_its_marker_has_overtaken_opens_no_part_in_the_next_transaction`.

# A transaction took an earlier one's fate

The independent tester of transactions found it. Just after a revival, a committed record was never read, or an aborted one was.

**Cause.** The revival had kept a transaction's records and lost its marker. A classic producer keeps its epoch, and the gate let a write into any part of its id and epoch.
So the next transaction's write joined the old part, which then got the old decision.

**Fix.** A leader lets a write into a part only once the coordinator has named that part's transaction to it. Two ways around the gate are closed:
a transactional write no longer waits for an election, nor for a partition that is about to arrive.

The tester suggested marking inherited parts in the seed. That changes a format, and so would have waited for the upgrade.

**Test.** `a_write_does_not_join_an_earlier_part_of_its_epoch_whose_marker_was_lost`.

**Cost.** After an election or a move, each open part's next write waits for one question to its coordinator.

# A quiet coordinator missed a revival

The independent tester of transactions found it. After a revival, a transaction stayed open and held readers back until its timeout.

**Cause.** A coordinator's ledger learns of another shard's loss from its next entry of changes, and a quiet coordinator proposed none.

**Fix.** The coordinator aborts its open transactions as soon as its catalog shows a loss that its ledger does not. No format changes.

**Test.** `a_quiet_coordinator_aborts_what_is_open_once_another_shard_has_lost_records`.

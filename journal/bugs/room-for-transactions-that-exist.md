# A small log refused transactions that added nothing

**Who found it.** The independent tester of transactions.

**How it showed.** After shards were added, a producer that had its id got POLICY_VIOLATION. A transaction could not commit the offsets that its group already had.

**Cause.** Transactions had what idle ids left of a user's share, and the share falls with the shard's quota. Pending offsets had a quarter of the room of committed ones.

**Fix.** From cluster version 6, transactions share half of the ids' limit, whatever idle ids weigh. Pending offsets may also take as much as the groups weigh, out of the room that the groups leave.

**Cost.** At worst a checkpoint has half as much again of ids, and of groups, while those transactions are open. Groups that fill over half of their room still leave less for pending offsets.

**Tests.** `test_a_producer_that_has_its_id_can_still_transact_once_shards_are_added`, `test_a_transaction_can_commit_the_offsets_that_its_group_has_already`.

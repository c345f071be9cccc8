# A producer that was said to be fenced went on

**Found by** the independent tester of transactions.

**How it showed.** `weir transaction abort` reported a producer as fenced, and its next transaction committed.

**Cause.** The command asked for a new epoch by giving the producer's own. The coordinator cannot tell that from the producer's request, so it gave the new epoch to both.

**Fix.** The command then asks once more, without an epoch, as a successor would.

**Tests.** `test_a_producer_that_the_operator_has_fenced_cannot_get_a_new_epoch_with_its_old_one`.

**Cost.** A successor that starts between the two requests is fenced too.

# Offsets that a transaction corrected, or had refused

**Found by** the independent testers of transactions and of reports.

**How it showed.** A transaction that sent 8 and then 5 committed 8, so the group skipped three records. And a transaction could commit its records although its offset had been refused.

**Cause.** The ledger kept the higher of two pending offsets. A transaction was doomed only if its offset was backward on arrival, and not for any later refusal.

**Fix.** From version 6 the last pending offset counts. Before the wire reports an offset as backward, negative or beyond the end, it has the transaction doomed.

**Tests.** `test_a_transaction_whose_offset_was_refused_can_only_abort`, and `the_last_offset_that_a_transaction_sends_counts`.

**Cost.** Such a refusal takes one more trip through the transaction's coordinator.

# A new leader forgot a stuck transaction's age

**Found by** the independent tester of transactions.

**How it showed.** After one restart of a leader, the status did not name a transaction that had been open for 112 s.

**Cause.** The age was counted in the memory of the partition's leader.

**Fix.** The transaction's coordinator reports it too, from the time of its beginning in the log.

**Tests.** `a_transaction_keeps_its_age_under_a_new_leader`.

**Cost.** Two brokers may name one transaction, and one that has written nothing yet is named too.

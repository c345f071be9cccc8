# A refused copy of a stored batch held its producer up for two minutes

**How it showed.** A batch was acknowledged. A copy of it then arrived, as from an abandoned connection, and a full log refused that. With the log empty again, the producer's next batch still got error 19.
Java gives a record up after the same two minutes.

**Cause.** [What follows a refused batch is held back](a-refused-batch-overtaken-on-a-slow-link.md) until that one returns, or has stayed away for two minutes. An acknowledged batch never returns.

**Fix.** Once the leader's ledger shows that the producer is past that batch, the refusal passes to the first batch that is not stored, which nothing then holds back.
It must not simply be forgotten: that batch may have been refused together with the copy, and the one after it then got error 45.

**Test.** `test_a_refused_copy_of_a_stored_batch_holds_nothing_back` and `test_a_batch_that_was_refused_with_a_copy_of_a_stored_one_still_holds_the_next_back`, in `tests/clients/test_slow_uplinks.py`.

**Cost.** One more look-up for each idempotent batch, for ten minutes after a refusal.

# A refused copy of a stored batch held its producer up for two minutes

**How it showed.** A batch was acknowledged. A copy of it then arrived, as from an abandoned connection, and a full log refused that. With the log empty again, the producer's next batch still got error 19.
Java gives a record up after the same two minutes.

**Cause.** [What follows a refused batch is held back](a-refused-batch-overtaken-on-a-slow-link.md) until that one returns, or has stayed away for two minutes. An acknowledged batch never returns.

**Fix.** The leader forgets a refusal once its ledger shows that the producer is past that batch.

**Test.** `test_a_refused_copy_of_a_stored_batch_holds_nothing_back`, in `tests/clients/test_slow_uplinks.py`.

**Cost.** One more look-up for each idempotent batch, for ten minutes after a refusal.

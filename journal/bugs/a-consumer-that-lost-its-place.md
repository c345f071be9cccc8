# A consumer starved under a quota that it shared

**Who found it.** A reader of [the quotas' design](a-quota-that-only-delays.md).

**How it showed.** In a test of the Kafka layer, one response took 20 s of a quota that two consumers shared. The one that paused between its fetches was never served.

**Cause.** A fetch that got no turn within 5 s left the line. Only a consumer that was waiting at the moment when the debt was paid got records, and it then made a new debt.

**Fix.** The connection keeps the place for its next fetch. That fetch still waits for all that was charged before the place was taken, so the rate holds.

**Test.** `a_consumer_that_is_away_whenever_the_debt_is_paid_has_its_turn_all_the_same`.

**Cost.** None was found.

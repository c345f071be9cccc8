# InitProducerId ignored a new transaction timeout

**Who found it.** It was a lead from the last round of testing.

**How it showed.** A producer that repeated InitProducerId with a longer timeout kept the old one.

**Cause.** A repeat was answered and changed nothing. The first request after a transaction has timed out looks like a repeat too.

**Fix.** From cluster version 6, a repeat sets the timeout.

**Test.** `a_producer_that_starts_again_after_a_timeout_gets_the_timeout_that_it_asks_for`.

**Cost.** It waits for `weir upgrade finish`, since replicas must apply the entry alike.

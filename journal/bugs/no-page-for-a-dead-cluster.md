# No alert paged when every broker was down

**Who found it.** The independent tester of the manual, on 9356b53c.

**How it showed.** With two of three brokers down, an alert paged. When the third died, that page resolved.

**Cause.** Every page needed a series that only a live broker exports.

**Fix.** `WeirClusterIsDown` pages if no broker is known to be ready, which also covers targets that vanish.

**Test.** A story in `tests/observing/alerts_test.yml`. The other stories now each have a ready broker.

# A rolling restart went past brokers that could not reach the bucket

**How it showed.** With an endpoint that refused or was silent, `/readyz` and `weir status --wait` let each broker pass after 2.5 s. Then none could seal.

**Cause.** After 2 s a broker counted as unconfirmed, as in an outage, and had no trouble until a read had failed ten times.

**Fix.** An unconfirmed broker that has not reached the bucket, while another says that it has, is not ready and has a trouble.

**Cost.** A broker that starts in the first 10 s of an outage is not ready until those are over.

**Test.** `tests/operating/test_rolling_restarts.py`.

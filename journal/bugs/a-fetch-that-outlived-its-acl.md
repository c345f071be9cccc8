# A waiting fetch outlived its ACL

**Who found it.** The independent tester who audited the limits.

**How it showed.** A consumer with `fetch.wait.max.ms=30000` got a record that was written ten seconds after its ACL had been removed.

**Cause.** A fetch was authorized only before it waited.

**Fix.** If the catalog has changed meanwhile, each of its partitions is authorized again just before the response is written.

**Cost.** One look at the catalog's version for each fetch.

**Test.** `a_fetch_that_has_waited_gets_no_records_that_its_user_may_no_longer_read`.

# During a catalog's revival even `admin` was denied

**Who found it.** The independent tester who checked a record of requests.

**How it showed.** Requests that were under way in the last second of `weir revive --catalog` got TOPIC_AUTHORIZATION_FAILED, which no client retries.

**Cause.** A login holds for one incarnation of the catalog, and allows nothing in the next. A new request was then hung up on, but one that had been admitted was denied.

**Fix.** A connection checks its incarnation again before it sends any response, and closes if that has changed. This covers every kind of request, and lists that would have come back empty.

**Cost.** One look at the view for each round of responses, where clients log in.

**Test.** `a_request_that_outlasts_its_catalogs_incarnation_gets_no_answer`.

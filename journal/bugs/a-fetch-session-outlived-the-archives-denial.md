# A fetch went on under a denial that only the archive had

**Who found it.** The independent tester of clients.

**How it showed.** A broker had missed that reading was taken from `User:*`, and had [read that from the archive](revoking-in-bulk-at-a-lagging-broker.md). A fetch that was waiting there still got a record that was written 10 s later.

**Cause.** A fetch was judged again only if the catalog's version had changed, and the archive's rules change no version. A fetch session keeps its verdicts by that version too, so one whose offset stayed the same was not judged at all.

**Fix.** While a broker has such rules, every fetch is judged again just before it is answered.

**Test.** `a_denial_that_only_the_archive_has_stops_a_fetch_that_waits_and_the_rest_of_its_session`.

**Cost.** None at a broker whose catalog is current.

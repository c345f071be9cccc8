# Committed reads waited for ever for their lists of aborts

**How it showed.** The independent testers of transactions and of leads found it. A reader at `read_committed` got no sealed record while a GET took over 2 s, or while its leader's catalog lagged. In an outage KafkaJS rebalanced three times a second.

**Cause.** The lookup of aborts was dropped after 2 s, and its GET with it. It was refused outright if the catalog lacked any later seal. Every client then got error 6.

**Fix.** A list is downloaded like a page of the index: once for all who wait, in their user's turn, and to the end even if they leave. Records whose aborts are unknown count as not ready, so each client hears what it hears of a slow bucket. With a catalog that lags, a response goes as far as each transaction ends within it or is known to be aborted.

**Test.** `lists_of_aborts_are_downloaded_once_though_every_search_gives_up_before_they_come`, `a_committed_read_of_the_bucket_stops_where_the_aborts_are_known_and_names_them_all`

**Cost.** A lookup may hold a fetch for 3 s, where it was 2. [A marker beyond the response](a-marker-beyond-the-response.md) came later.

# A late copy of a request went into the next transaction

**Who found it.** The independent testers of transactions, of the limits and of leads.

**How it showed.** A relay held one request of a classic producer, which sent it again on a new connection. When the first copy came, it committed the next transaction, put an aborted record or offset into it, or doomed it.

**Cause.** A classic producer keeps its epoch, so its requests do not say which transaction they belong to.

**Fix.** Each broker remembers the newest connection on which a classic producer has sent records, offsets and requests to its coordinator. It closes an older one that brings a request of that kind.
A late request that no newer one of its kind has overtaken at that broker looks like a present one, and is still served.

**Cost.** A table of at most 131,072 entries, and a lock for each such request. A client that uses two connections by turns for one purpose has to reconnect.

**Test.** `a_classic_producers_request_on_a_connection_that_it_has_replaced_reaches_no_shard`.

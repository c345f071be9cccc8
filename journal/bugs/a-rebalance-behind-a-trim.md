# A rebalance of Kafka Streams waited behind a trim while the catalog was down

**Found by** the independent tester of applications.

**How it showed.** The catalog had lost its majority, and the shards were well. A second instance of an application joined, and its output stopped for about 45 s.

**Cause.** DeleteRecords waited 25 s for the catalog. Java's admin client has one request in flight for each broker, and Streams purges its repartition topics with the client that also serves its rebalances.

**Fix.** A trim gets REQUEST_TIMED_OUT as soon as the broker counts the catalog as lost, which it already did after 3 s without a leader. It still outlasts an election.
One that has been proposed just as the catalog fails still waits for its answer, once.

**Cost.** A client that does not repeat a trim now fails in an outage of between 3 and 25 s, which it used to wait out.

**Test.** `a_trim_holds_its_connection_only_until_the_catalog_is_known_to_be_lost`.

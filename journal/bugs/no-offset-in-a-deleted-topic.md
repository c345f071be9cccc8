# "No offset" in a topic that could come back

**Found by** the independent tester of clients.

**How it showed.** A consumer that used `assign` started while its topic was deleted. After the undeletion it began at the end, and its first commit made the group skip its backlog for good.

**Cause.** OffsetFetch saw only live offsets, and answered -1 for any name that no topic had.

**Fix.** The coordinator reads offsets that are set aside like any others. The wire answers retriably if one is in a deleted topic of the name that was asked for, and no live topic has that name.
Giving out the offset itself was rejected, since the consumer would take it into a new topic of that name. A request by id still gets UNKNOWN_TOPIC_ID, which no client takes for "no offset".

**Tests.** `test_a_consumer_that_starts_while_its_topic_is_deleted_waits_for_its_offset`, and `offsets_that_are_set_aside_are_read_in_order_among_the_live_ones`.

**Cost.** A consumer that still names a deleted topic waits, often for its other topics too, until that topic is back, purged or replaced.

## Open: error 14 while the catalog is down

An answer that takes one of the group's topics for deleted is first confirmed by the catalog. Without its majority, a request for all offsets, or for a name that is unknown, gets 14. One that names only live topics is answered.

A second reader found no true answer to give in its place. The catalog may have brought the topic back, under any name, just before this broker lost touch. To leave the offset out would then say "no offset" of a live topic.
To list it under its old name would be wrong if the topic is still deleted, or has an heir. An error on those partitions alone is fatal to Java's consumer.
`a_group_with_an_offset_in_a_deleted_topic_is_listed_while_the_catalog_is_down` is expected to fail.

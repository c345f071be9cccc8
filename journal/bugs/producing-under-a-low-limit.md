# Producing under a low limit

**How it showed.** `weir produce` could not write lines of 100 bytes to a topic with `max.message.bytes=65536`, and said that a record was too large.

**Cause.** It made batches of 512 KiB.

**Fix.** A batch of several records that is refused as too large is made anew at half the size, which is kept for later ones. Reading the topic's limit would need a right that a writer may lack.

**Test.** `test_produce_writes_small_records_to_a_topic_with_a_low_limit`.

**Cost.** A few refused requests at the start.

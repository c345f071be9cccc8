# In a bucket outage librdkafka had records stored twice

**Who found it.** The independent tester of producers.

**How it showed.** The logs were full for longer than `message.timeout.ms`. Up to 1,690 of an idempotent producer's 40,000 records were stored two or three times, each copy under another epoch.

**Cause.** When records time out, librdkafka drops the connection, takes a new epoch and sends all that is unanswered again. Weir left stored batches unanswered in two ways.
A batch stayed queued after its connection had closed, and was stored when room returned. And the answer to a stored batch waited behind a batch that another shard held for 3 s.

**Fix.** A batch that is not yet proposed goes with its connection, unless `acks=0`. That cured the tester's case in 6 runs of 6. But with one full shard and one that had room, 4 runs of 4 still had 7 to 101 duplicates.
So a log that has had no room and freed none for 3 s now refuses at once the idempotent producers that pipeline. They retry for minutes, and so need no hold.

**Cost.** Those producers retry more often in an outage. A request that times out while it is truly in flight is still sent again under a new epoch, which no broker can recognize.

**Test.** `a_batch_that_waits_for_room_goes_when_its_client_does_and_no_other`, `a_log_that_stays_full_keeps_no_batch_of_a_pipelining_producer_waiting`.

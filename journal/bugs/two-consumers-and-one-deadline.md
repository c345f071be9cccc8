# Two consumers on one connection share one deadline

This bug is open.

**How it showed.** A client that was written for the purpose fetched two partitions in turn on one connection, each with a `fetch.min.bytes` of 50,000 and a wait of 500 ms.
One had a single small record, and the other always had enough. The client sent a FindCoordinator behind each fetch that had waited 100 ms.
It did not get the small record in 6 s. Without the second partition's fetches, or before [a question ended such a wait](a-commit-that-drops-every-coordinator.md), it got it in half a second.

**Cause.** The connection keeps [one deadline](sealed-records-left-out-without-end.md) for records that were left out, and any fetch that gives records ends it. So the quiet consumer's wait begins afresh each time.
The records are late, and none is skipped: they come with the first fetch that no question interrupts, or once there are enough.

**Who meets it.** No stock client that was tried. librdkafka has one consumer on a connection. franz-go fetches on a connection of its own.
sarama's consumers can share one, but it sends nothing there while a fetch waits. With a busy and a quiet one on a client that asked for a coordinator every 100 ms, the quiet one got its records within 0.7 s, before and after.

**Why it stays.** A deadline for each partition should cure it. That was not built: it is more state in every connection, for no known client.
To take the early answers back would bring back librdkafka's loop, which a stock client does meet.

**Test.** `records_stay_due_though_another_consumer_on_the_connection_is_given_some`, which is expected to fail.

# A marker at the end of a hole

**The problem.** After a restore, librdkafka's position stayed before the hole of an idle partition. A schema registry waits for that position to reach the end, and is its topic's only writer, so it never started. The independent trial of Weir as an operator found it.

**Cause.** [A batch of no records](leading-readers-out-of-a-hole.md) moves librdkafka's next fetch, but only a record moves its position. A control record counts.

**Fix.** A fetch in a hole, with nothing to read beyond it, gets a commit marker with a real control record, at the last offset before the reader's end. Every client gets the same bytes from every replica, so the special batch for librdkafka is gone.

| option | why not |
|---|---|
| Store a marker after each hole. | It needs a cluster version, and a write to every partition after a disaster. It would not help a reader whose last stable offset lies in the hole. |
| Send an abort marker. | Clients match those against their list of aborted transactions. |
| Give it a leader epoch. | The epoch from before the disaster ends where the hole begins, so the client would be told of a truncation. |
| Give it to kafka-go and Fetch v4 too. | Old clients can show a control record to the application, which would be a record that nobody wrote. This was not tried. |

**What it meets.** The marker is added after the check of fetches, which is unchanged. Its producer is the largest id, which nobody is given, so it ends no transaction.
At `read_committed` it lies just below the last stable offset. Holes in a row get one marker. Nothing is stored or sent between brokers, so it works at every version.

**Measured.** Java, confluent-kafka, kcat, kafka-python and aiokafka commit the hole's end. sarama, franz-go and KafkaJS fetch from it, but commit only what their application was given. The first test wrongly expected a commit of those three too.

**Tests.** They are in `tests/clients/test_records.py`, beginning with `test_the_position_of_librdkafka_reaches_the_end_of_an_idle_partition_after_disasters`.

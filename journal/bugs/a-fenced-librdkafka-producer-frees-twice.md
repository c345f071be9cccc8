# A fenced librdkafka producer frees its last error twice

**How it showed.** In two runs of `scripts/chaos --copier`, a copier died of a corrupt heap.

**Cause.** A fault in librdkafka 2.16.0. As a producer is destroyed, `rd_kafka_txns_term` frees the text of its last error and keeps the pointer, while the brokers' threads still run.
If one of them then reads INVALID_PRODUCER_EPOCH in the answer to a Produce, `rd_kafka_txn_set_fatal_error` frees that text again. An application that drops its producer at the first word of being fenced does just that.

**Measured,** with librdkafka built with AddressSanitizer and preloaded into the Python client.

| cluster and load | double frees |
|---|---|
| Weir under kills and pauses, and copiers of about 25 records a second that fence each other | 0 in 105 copiers |
| the same, with up to 400 records a second | 3 in 615 copiers, and no other finding |
| Apache Kafka without faults, and a producer that writes to 100 partitions after it is fenced | 4 in 12 producers |

**Wrong guess.** We suspected its search for a group's coordinator, because the copiers commit offsets and brokers were failing. Neither is needed.

**Fix.** None in Weir, which must refuse each of those requests. The page of clients has it. The copiers of the tests are processes that are started again, and the other transactional producers of `chaos` flush before they fence themselves.

# A write that was given up before an abort joined the next transaction

**Who found it.** The independent testers of transactions and of the limits. It is the rest of [the late copies](late-copies-in-the-next-transaction.md).

**How it showed.** A classic producer left a batch on a stalled connection, aborted, and began again. The batch then arrived, and was stored in the new transaction.

**Cause.** It has the same bytes as a present write of a client that has kept its connection. That was taken to mean that no broker can tell them apart. But a broker can ask: only one of the two clients hears an answer.

**Fix.** A leader remembers when each producer last aborted. It refuses, retriably, records and offsets from a connection that has not been heard from since.
A connection is heard from when it opens, and when it sends again a write that was refused on it. A commit needs no such care, since a producer commits only once all its writes are answered.

**What failed.** At first a leader took the start of its lead for an abort. An independent tester found that this used up sarama's last retry, and made kafka-python hang in a rolling restart.
Refusals that were retried at another broker also filled a connection's memory of them, so now only a transaction's own refusals are noted.

**What is left.** A new leader does not know of earlier aborts, and a leader forgets one after a while. KafkaJS gives a request up and goes on using its connection, so it is left alone. A partition that moves does not take the time of the abort along.
A raw client that writes without awaiting ApiVersions can still be late, if a proxy opens its connection late.

**Tests.** `test_a_late_write_of_an_aborted_transaction_is_not_stored_in_the_next`, `test_late_offsets_of_an_aborted_transaction_are_not_committed_with_the_next`. Kafka 4.4 fails both.

**Cost.** A classic producer pays one retry on each connection after an abort. That transaction took 640 ms instead of 54 with librdkafka, and 221 instead of 18 with sarama.

**A second reader** ran KafkaJS's case on Kafka 4.4, which stored the late write too. It comes on a live connection with the bytes of a present one, so no broker can tell.
Followers could note aborts for the next leader. That was not built, since [each such refusal can hang a client](a-second-abort-that-hung.md), and Kafka makes none.

Cluster version 7 has [another rule](../no-write-outlives-its-abort.md), which ends what is left here.

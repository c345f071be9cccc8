# The records that KafkaJS drops were never acknowledged

**The doubt.** Records of `send` calls that had resolved were missing after failovers. That was [put down to KafkaJS](../stock-clients.md#two-faults-that-are-the-clients-own), with no control.

**The check.** Each `send` had seven records for six partitions on three brokers. The program also noted every record of a Produce that a broker had answered without an error.
Brokers were stopped or killed four times, beside producers with and without idempotence, with one call or eight at a time, and with partitions named or left to the partitioner. One run each:

| | resolved | missing | of those, acknowledged by a broker |
|---|---|---|---|
| Weir, not idempotent | 177,415 | 159 | 0 |
| Weir, idempotent | 90,132 | 164 | 0 |
| Kafka 4.4, not idempotent | 69,188 | 123 | 0 |
| Kafka 4.4, idempotent | 48,846 | 157 | 48 |

So the loss is KafkaJS's. Its retry skips every broker that has taken its part of the `send`.

**It takes no change of leader.** The retry also chooses partitions anew for records without a key, and drops those that now fall to such a broker. With nothing but broken connections,
31 of 5,173 such records were missing on Weir, and 14 of 4,543 on Kafka. None was missing where partitions were named. [The advice](../../docs/clients.md#kafkajs) now says so.

**It is a known issue all the same,** since the application was told that they were saved. `test_a_send_to_two_brokers_that_succeeds_has_all_its_records_stored` is expected to fail.
It is not rare. Ten producers that wrote to all three brokers in each send dropped 100 to 120 of about 330,000 records in six restarts, clean or not. Each such partition was missing from the send's result.

**A cure that failed.** KafkaJS remembers who has answered by its object for that broker, and makes a new one if the broker's rack changes. So Metadata v6 was made to give each broker a rack that changed with the partitions that it led.
The test was run with each of three brokers taking the first part:

| that broker | outcome |
|---|---|
| one that KafkaJS had learnt of | Nothing was lost, but the first part was stored twice, in spite of idempotence. |
| another such | The send failed. |
| the one at which KafkaJS had begun | The record was lost as before. KafkaJS keeps that object whatever Metadata says. |

**No refusal can cure it.** If the second part never arrives, the brokers see one part, which they acknowledge, and then a request for Metadata. That is all that they see of any healthy send, too.

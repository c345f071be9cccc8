# What to answer when a fetch's records are not ready

**The problem.** While the bucket was slow, a fetch got no error, no records and the true end. All nine tested clients ask again. But brod's source takes that answer for
an offset that compaction has removed, and goes on to the next, so it skips a record with each such answer. The same answer was given while a range was read back from the log,
when a user had no memory left, and when a FindCoordinator ended a fetch early.

| option | what is wrong with it |
|---|---|
| An error at once | Only code 6 fails no client. KafkaJS rejoins its group at it, and every client asks for metadata. |
| Hold the fetch until the records come | sarama's heartbeats wait behind it, so its session would end after ten seconds. |
| Leave the partition out | Java discards a full response that lacks a partition, and sarama and kafka-go call it an error. |
| Give the fetch's own offset as the end, or -1 | Programs that read up to the end would stop early. |
| An empty response with a throttle time | It claims a quota that there is not, and kafka-go rejects it. |

These objections come from what the clients are known to do with such answers. None of the five was built alone.

**The choice** combines the first three. A fetch that continues a session has the partition left out, as the protocol allows. Any other is held for 3 s more. Then the partition is left out
for librdkafka and KafkaJS, which Weir already recognised, and gets code 6 for the rest. With the bucket down for over 15 s, all nine clients kept their member ids and generations, read their warm
partitions, and afterwards read every record once. brod itself was not run. By its source, kafka-go gives up a held fetch at its `MaxWait`, and connects again.

Beside another partition's records, the rest still get an unready partition empty. To hold such a fetch would let the bucket delay the tail. Kafka gives the same answer at a limit of bytes,
so a client that fetches several partitions at once must accept it, and brod fetches one at a time.

**One loop** now gathers a fetch. Before, it was built once and then corrected for the bucket, for copies that were read ahead, for `fetch.min.bytes`, for a waiting FindCoordinator and for memory.
These are the instructions for one fetch at the tail, by cachegrind, in a release build of the protocol tests. They include the test's client and its stand-in for the node.

| partitions, each with a batch of 300 bytes | 1 | 100 |
|---|---|---|
| before | 23,140 | 343,100 |
| the loop, as first written | 23,570 | 356,400 |
| adding up the bytes once a round, and not moving the node's answers | 23,050 | 341,500 |

**A wrong guess.** Withholding too few records from a fetch that a FindCoordinator ends looked needless, and was deleted. Then the test of `fetch.min.bytes` failed in one of two runs, most likely
because librdkafka also asks for its coordinator as it starts. So the rule stays, for librdkafka alone. That also ends the fault of [two consumers on one connection](bugs/two-consumers-and-one-deadline.md).

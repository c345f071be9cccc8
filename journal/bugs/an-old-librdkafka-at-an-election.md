# An election was an error to the applications of an old librdkafka

**How it showed.** Ten `kcat -G` ran on librdkafka 1.9.2, and their coordinator was killed twice. Eight exited with "Consumer error: FindCoordinator response error: the group's shard has no leader yet".
On 6cdd8af5 none did.

**Cause.** FindCoordinator had begun to [tell librdkafka 14 in place of 15](a-coordinator-that-others-do-not-know.md). Kafka never gives that answer, and librdkafka takes it for retriable only from release 2.0.
An earlier one hands it to its application's next poll. Our tests run 2.0.2 and 2.16.

**Fix.** A librdkafka that gives its release as 1.x in ApiVersions is told 15, as before. Earlier ones give no name, and always were. In the same run, none of the ten exited.

**Cost.** Such a client still drops its coordinator when another broker does not know it, and so may [lose a question for offsets](a-question-lost-with-its-connection.md), as on Kafka.

**Test.** `an_old_librdkafka_is_told_what_kafka_would_tell_it`.

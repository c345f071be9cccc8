# An empty group was said to have members

**How it showed.** A deletion of a group or of its offsets that [may be a repeat](deletions-that-may-be-repeated.md) got NON_EMPTY_GROUP (68), though the group had no members. An operator would look for consumers to stop, and a program might wait and delete again.

**Cause.** It needs a code that no client retries, and franz-go retries REQUEST_TIMED_OUT, which a topic's deletion gets.

**Fix.** It gets UNKNOWN_SERVER_ERROR (-1). No client retries that, and it says nothing of the group, nor of what became of the first copy. These answers have no room for a message.

**Tests.** `test_a_repeated_deletion_of_a_group_or_its_offsets_spares_later_commits_after_a_restart`, and its neighbours.
By hand, Java, librdkafka, franz-go, sarama, kafka-go, KafkaJS and kafka-python were each given that code, and none asked again. aiokafka has no such call.

**Cost.** None.

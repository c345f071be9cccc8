# `controller_mutation_rate` let topics through

**Who found it.** The independent testers who audited the limits and who read bug reports.

**How it showed.** At 20 a second, eight requests together made 160 partitions in under a second. Topics that were created on first use were not held at all.

**Cause.** A request waited for the debt that it found, and was charged only afterwards. Metadata did not wait.

**Fix.** Each change is charged before it is proposed, and refunded if it fails. A request waits for the place of its first change. Metadata creates nothing while there is a debt.

**Cost.** A request whose time runs out is refused with THROTTLING_QUOTA_EXCEEDED, if its version has that code (KIP-599) or [it is a deletion](a-deletion-that-a-quota-held.md).
The first fix held each topic by itself, and refused in every version. Its tester found that librdkafka then failed 3 of 10 topics for good, where Kafka and the earlier build create all.

**Test.** `topics_that_are_asked_for_together_are_created_at_the_rate_until_their_time_is_up`, `topics_are_created_on_first_use_at_the_rate_too`, `the_topics_of_a_request_go_together_and_an_old_version_is_neither_refused_nor_late`.

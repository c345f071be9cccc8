# `controller_mutation_rate` let topics through

**Who found it.** The independent testers who audited the limits and who read bug reports.

**How it showed.** At 20 a second, eight requests together made 160 partitions in under a second. Topics that were created on first use were not held at all.

**Cause.** A request waited for the debt that it found, and was charged only afterwards. Metadata did not wait.

**Fix.** Each change is charged before it is proposed, waits for its own place in the line, and is refunded if it fails. Metadata creates nothing while there is a debt.

**Cost.** A change whose time runs out is refused with THROTTLING_QUOTA_EXCEEDED, as in Kafka.

**Test.** `topics_that_are_asked_for_together_are_created_at_the_rate_until_their_time_is_up`, `topics_are_created_on_first_use_at_the_rate_too`.

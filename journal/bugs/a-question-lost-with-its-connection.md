# librdkafka gives up on offsets if it loses its coordinator while it asks

**How it showed.** A consumer was given four partitions in turn while its coordinator was paused. About one time in ten it then reported "Failed to fetch committed offsets … Broker transport failure", and read nothing.
The broker had been [taken to limp](../limping-brokers.md#how-clients-hear-of-it), and had reset its connections. If the broker is killed instead, it happens each time.

**Cause.** librdkafka repeats an OffsetFetch only while its assignment is the same. Otherwise it goes by the partitions in the answer, and a lost connection gives none.
They stay among those that it is asking about, and it asks about no others until they are unassigned.

**Fix.** None. A dead broker sends nothing that could be worded better. Against Kafka 4.4 the same steps gave the same error, and no record in 30 s. It skips nothing.

**Test.** `test_librdkafka_reads_all_if_its_assignment_changes_while_it_asks_a_former_coordinator[kill]`, which is expected to fail.

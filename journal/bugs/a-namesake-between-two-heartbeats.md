# A namesake that came and went between two heartbeats

**Found by** the independent tester of clients.

**How it showed.** A topic was deleted, created, deleted again and brought back within one heartbeat. A KIP-848 member of librdkafka committed its position from the namesake in the old topic, and skipped 20 of 40 records.

**Cause.** A member's fence did not apply to partitions that it owned, unless their topic had been renamed. But librdkafka fetches by name.

**Fix.** The exemption is gone. A member gives up whatever its fence excludes, and commits there only once it has been given it anew.
At first that made members skip records in partitions without a commit, as the tester of the fixes found. Those now get their log start before the revocation.

**Tests.** `a_partition_that_is_revoked_once_its_topic_is_back_has_an_offset_too`, `a_position_in_a_short_lived_namesake_is_never_stored_for_the_topic_that_is_back`.

**Cost.** At cluster version 5 the catalog cannot tell whether there was a namesake, so every undeletion sends such members back to their group's offsets.

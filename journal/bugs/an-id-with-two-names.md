# A topic id with two names

**Found by** the independent testers of clients and of the operator's tools.

**How it showed.** `scans` was deleted and created again, and the old one was undeleted `--as old-scans`. Java's and franz-go's producers of `scans` then wrote into `old-scans`, and were acknowledged.
A Java consumer read the old topic and committed in the new one. A librdkafka consumer whose pattern matched both names aborted.

**Cause.** The topic kept its UUID. Newer requests carry only that, and a client remembers a name's UUID for as long as it is accepted.

**Fix.** Each undeletion already used up a topic id. If the name changes, the topic keeps that number as `renamed_at`, which fills spare bits of its UUID. The old UUID is then unknown.
A topic that a revived catalog gives a `.recovered-` name had the same mistake. A KIP-848 member that holds a renamed topic gives it up, and is assigned it again under the new UUID.

**Rejected.** A wholly new id would need a second index in the catalog. A UUID from `as_new_as` would change at every undeletion, and old and new brokers would disagree about it.

**Tests.** `test_an_id_has_one_name_for_life`, and `a_member_of_a_consumer_group_is_given_a_renamed_topic_anew_before_it_commits_there`.

**Cost.** The catalog stores one more field, so the fix waits for cluster version 6.

# A list that lacked a shard's groups

**How it showed.** `weir group list` succeeded, and left out 13 of 30 groups, when a lead changed meanwhile.

**Cause.** Each broker lists the shards that it leads. A lead can pass from a broker that has yet to answer to one that has answered.

**Fix.** `weir` asks, in a tagged field, which shards each broker has listed and how many there are. It lists again until all are covered, or fails. Comparing the leaders before and after would trust a view that may itself be old.

**Test.** `test_a_list_of_groups_is_whole_though_a_coordinator_changes_meanwhile`, and `a_list_is_whole_only_if_every_shard_that_any_broker_knows_was_listed`.

**Cost.** A tagged field. Stock admin clients keep the race, as they have it on Kafka, and so does `weir` while any broker runs an older build.

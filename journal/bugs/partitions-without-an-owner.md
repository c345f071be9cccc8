# A stable group left partitions without an owner

**How it showed.** The independent tester of clients found it. Added partitions were never read.

**Cause.** The coordinator compared only topics' names, and only after a creation.

**Fix.** It counts partitions after each change of topics or coordinator, and after a static member's restart. franz-go still drops a partition that it is given while its topic is deleted, and the status names no such group.

**Test.** `a_group_rebalances_for_partitions_that_were_added_under_any_coordinator`

**Cost.** A group whose assignor leaves partitions out rebalances once, and again at each static restart. A new coordinator goes by a stored hash of the finding, but only for the assignment that it was stored with.

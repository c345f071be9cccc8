# Drains that were accepted never ended

**How it showed.** A zone of three brokers of seven was lost and drained, and none was ever retired. Nor was a founder that was drained just after a second broker had become a voter.

**Cause.** The number of the catalog's voters went by all brokers, also those that drain. So a draining voter waited for a spare that there was not.

**Fix.** It goes by the brokers that stay, and is never above their number. Only the planner asks, so no log is applied differently.

**Cost.** A cluster of seven goes down to three voters when a drain begins, and not when it ends.

**Tests.** `test_the_dead_brokers_of_a_lost_zone_can_be_drained`, `a_founder_that_is_drained_before_its_shards_have_grown_is_retired`.

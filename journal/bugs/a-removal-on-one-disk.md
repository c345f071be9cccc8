# A broker was retired while only one disk showed its removal

**How it showed.** In a review of [the fix for a power cut after a drain](a-hint-that-was-never-written.md), and then in a test of the replicas. Only the leader had written that a voter's removal was committed.
The power was cut, the leader's disk was lost, and the other two waited for the former voter, which the planner would by then have retired.

**Cause.** The planner went by the leader's report, which speaks for one disk.

**Fix.** Each broker's heartbeat names the former voters that its disk would still wait for. A broker is retired only once most replicas of each shard name it no more.

**Tests.** `a_broker_is_not_retired_while_its_removal_from_a_shard_is_only_on_the_leaders_disk`, and `a_former_voter_is_awaited_if_the_only_disk_that_showed_its_removal_is_lost` for the reason.

**Cost.** A drain ends only while the catalog's leader hears a majority of each shard. The heartbeat has one more field, which is nearly always empty, and waits for cluster version 4.

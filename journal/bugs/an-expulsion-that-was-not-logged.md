# A group read nothing for 45 s after its topic was created again

**How it showed.** Once, in a long run, a member read nothing of a recreated topic for 40 s. A loop that deleted and created a topic under two librdkafka members, with a broker killed, stopped or paused
most times, then stalled for 44 to 49 s in 10 of about 250 rounds. In those whose logs were read, a commit had been answered with 25, and the coordinator had then changed.

**Cause.** A classic member that commits a position of [the deleted topic](../recreated-topics.md) is expelled, drops its id, and joins under a new one. The log kept the old id until the rebalance ended.
A coordinator that took over meanwhile waited out its session. [A leave](a-leave-that-was-not-logged.md) had the same fault.

**Fix.** An expulsion sets off the roll call, and the commit is answered only once that has been applied. Members that are expelled together share an entry. No format changes.

**Test.** `members_are_told_that_they_are_expelled_once_the_next_coordinator_would_know_it`. The same loop then had no such stall in 236 rounds.

**Cost.** One more entry for an expulsion, and up to 100 ms for a member that is expelled just after another.

# A dead member lasted three sessions

**How it showed.** In a chaos run with seed 953003 a dead member's partitions went unread for 107 s, where two sessions and a take-over are 105. The coordinator changed thirteen times. [Earlier runs came near that](long-waits-in-chaos-runs.md).

**Cause.** Two losses add up. The first change begins the member's session afresh, which costs up to one session. And [the roll call](sessions-across-coordinators.md) logged what was left only after 4, 8, 16 and 32 s,
so each later change forgot up to half of a reign, which costs up to another. That run lost 23 s to the first and 42 s to the second and to elections.

**Fix.** The time is logged every second, and after the first eight each time the reign has grown by an eighth. The entry is the same, so no format changes.
The first change still gives a whole session, which is what spares live members a rebalance. With reigns of over four seconds, a member that died 40 s before it is out within 98 s of its death.

**Cost.** About twenty small entries for a group with a dead member, where there were four.

**Test.** `a_dead_member_is_put_out_within_about_two_sessions_of_its_death`.

## Coordinators that never last four seconds

A live member may take three seconds to come, so nobody is called absent, or put out, in a reign's first four. While no reign is longer, a dead member stayed.

To count such reigns was tried: the roll was called after one second, and a successor gave only what was left. That put the dead member out. But a coordinator cannot know that its reign will be short,
and after a second a live member looks like a dead one. So healthy groups were logged as absent at each change, and `nothing_is_logged_of_a_healthy_group_or_before_the_cluster_version_allows_it` failed.
The two tests with reigns of 3 s and 4 s failed too, by putting a member out a second sooner than they allow.
Every failover would log entries for most groups just as the shard recovers, and a live member that was logged as absent could be left no time to find its coordinator. It was not kept.

**Fix, by a second reader.** A coordinator cannot know that its reign will be short, but it can know that the last few were. Each replica notes when it saw a term begin.
If five began within a minute, the fifth coordinator calls the roll after one second, and gives a member only what is left. An ordinary failover is as before, and so are the formats.
A member is still put out only after a whole session in which coordinators were there to hear it.

**Test.** `a_dead_member_is_put_out_though_no_coordinator_lasts_four_seconds`, with reigns from 1.2 s on.

**Cost.** In such unrest, most groups log a few small entries in each reign. A reign of under a second still counts for nothing, and nor does a short one at a broker that has seen fewer than five.

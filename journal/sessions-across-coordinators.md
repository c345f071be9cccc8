# Ending a dead member's session while coordinators keep changing

**Problem.** In a run with faults at full load, a classic group of six read nothing for 9 min 45 s. One member's LeaveGroup had been lost, and the others waited in JoinGroup
for its session of 45 s. Each new coordinator began that session afresh, and the shard changed its leader more often than that. Kafka does the same, but Weir moves leads
by itself, so a cluster without a fault could starve a group. In a story with a new coordinator every 3 or 4 s, a dead member of either protocol was still there after 300 s.

| option | verdict |
|---|---|
| Hand the sessions to the next leader with the transfer | It does nothing for an election. Reasoned. |
| Give a new coordinator's members a short session | A slow client would cost a rebalance at every change. Reasoned. |
| Log any silence of over some seconds | A classic member does not say how often it beats. One that beats every 15 s would cost two entries each time, for ever. Reasoned. |
| **Log only the members that this coordinator has never heard** | Chosen. |

Four seconds after it has loaded a group, a coordinator logs who has not come, and what is left of their sessions. It does so again at 8, 16, 32 s and so on, 100 ms after
one of them comes, and within a second of putting one out. Its successor gives each what was left, and four seconds at least, and logs those that are still absent from its first second on.
In the same story the dead member is now gone in under 90 s.

- The first change of coordinator after a member was heard still gives it a whole session. Time without a coordinator never counts.
- A classic member stays in the group metadata until the rebalance ends, which may take longer than a reign. So one that is gone is logged with no time left, and a successor puts it out at once.
- P7 does not depend on when a member is put out.
- A checkpoint names a member by its place and not by its id, so that no group's weight changes.

**What failed.** The first version logged nothing before 5 s, and passed a story with reigns of 6 s. Then three real brokers had their leader restarted every 7.5 s, and the group starved as before:
the lead goes home after 3 s, so reigns lasted 3 s and 4.4 s. That version also took up to a second to log that a member had come, so one that always came just before a change was put out. With both mended, the same three brokers ended a session of 20 s after 36.5 s, and a healthy group beside it noticed nothing.

**What it costs.** A group whose members come within four seconds costs one look after each change. Slower members cost a few entries. Both take only the time that requests leave.

**What it leaves.** It takes a reign of four seconds to notice an absence, since live members beat every three, and another to put the member out. Up to half of each reign was forgotten, and [now a second or a ninth is](a-dead-member-and-three-sessions.md). So a dead member lasts for the reign in which it died,
and about two sessions more at worst. An absent member that comes in a reign's last 100 ms is not logged as present. It keeps what was left, or four seconds, in which to come again.
The rebalance timeout, for a member that beats but does not rejoin or revoke, still begins afresh with each coordinator.

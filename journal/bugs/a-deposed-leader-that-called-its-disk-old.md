# A deposed leader called its voters' disks old

**How it showed.** Seed 134 of `--reshaping`, once the simulator failed on false alarms. The catalog's leader was cut off, with no disk harmed,
and said that "its voters' disks are old copies", with advice to stop a majority and revive. In seed 720122 a shard's leader said the same of its shard.

**Cause.** The others had elected a leader, which had written the archive's next segment. The old one looked at the bucket before it had stepped down.
To a single broker, a successor's segment looks just like one that its disk has forgotten. A segment that the successor has pruned looks lost.
The shard's leader had heard of its successor's seal from the catalog, before any message of the new term.

**Fix.** Maintenance says either only once a command that changes nothing has been answered. A broker that hears of a successor ends its maintenance.
One that gets no answer says that it cannot confirm its lead. Neither writes or deletes, as before.
A shard's leader stops serving at once, as before, and blames its disks only when a quorum has confirmed it since.

**Tests.** `only_a_leader_whose_commands_are_answered_calls_its_disks_old`, `a_deposed_leader_of_a_shard_does_not_call_its_disks_old`. Every simulated run checks it.

**Cost.** The true alarm comes one round trip later. The catalog's takes an entry in the catalog's log at each try while it stands.

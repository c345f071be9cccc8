# A member that commits as an outsider can give a new topic the old one's offset

**How it showed.** In the coordinator's scripted tests, with the requests that [aiokafka was seen to send](recreated-topics.md#what-we-got-wrong). A member is told that it is unknown, forgets its id, and commits its positions without one.
The empty group stored the old topic's offset for the new one, in two cases: if the member's session had run out, and if the coordinator changed after it was put out. P7 had kept this as a limit, but the group skips records.

**Cause.** The fence that binds outsiders is set only by an expulsion, lasts one session, and is only in the coordinator's memory.

**Tried.** The group's metadata logged that fence, a new coordinator loaded it, and a session that ran out set it too.

| case | outcome |
|---|---|
| The coordinator changes. | At first it failed: a group with no members and no offsets is dropped, and the fence with it. It passed once the metadata was saved again after the expulsion's commit. |
| The session ran out. | It failed. The member can stand still for longer than any fence lasts. |

It was held back, though no other test of the coordinator failed. It changes what every replica stores, for the rarer case alone, and by reading the member can still be answered before that second save is in the log.

**Still open.** Once a member has stood still for long enough, its commit is just what a tool or a consumer that uses `assign` sends, so only a fence that never ends would stop it.
After any consumer's crash, that would refuse them every topic that is created later. A fence for only the names that the member held would spare most of them, but has not been built: an empty group would have to keep those names.

**Tests.** `nor_can_a_member_whose_session_ran_out` and `nor_can_it_commit_as_an_outsider_at_the_next_coordinator` are expected to fail.

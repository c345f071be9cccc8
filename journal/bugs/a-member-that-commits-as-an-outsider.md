# A member that commits as an outsider can give a new topic the old one's offset

**How it showed.** With aiokafka 0.15. It read 100 records, and its topic was deleted and created again. Told that it was unknown, it forgot its id, and committed its positions without one.
The empty group stored them for the new topic, and so would skip that many records. That happened if its session had run out, and if the coordinator changed after it was put out.

**Cause.** The [fence that binds outsiders](../recreated-topics.md#what-we-got-wrong) is set only by an expulsion, lasts one session, and is only in the coordinator's memory.

**Tried first.** The group's metadata logged that fence, and a session that ran out set it too. That cured the change of coordinator. It failed for the session: the member can stand still for longer than any fence lasts.

**Fix.** aiokafka is never told that it is no member, so it keeps its generation, and any coordinator refuses its commits (`kafka/quirks/last_commits.rs`). Nothing more is stored, and no outsider is refused.

- Its heartbeat, sync and commit get REBALANCE_IN_PROGRESS in place of UNKNOWN_MEMBER_ID or ILLEGAL_GENERATION. It is eager, so it gives up its partitions all the same.
- Its join under an id that is unknown gets MEMBER_ID_REQUIRED with the empty id, at which it joins as a newcomer. At first the broker took that very join for a newcomer's.
  But if the answer was lost, a static member came back under its old id, and was fenced by itself for good.
- With that alone, a program that kept committing still stored the old positions in some runs. A commit that it sends behind its sync has the new generation. So after such a join,
  its commits on that connection are refused until it asks for the group's offsets or joins again.

It is told by its ApiVersions v0 together with the version of each request, since it often comes back on a new connection.
kafka-python 2.3 falls back to that greeting after one that failed, and its join and sync are then taken for aiokafka's. It is eager too. Made to greet so, it came back each time that it was put out.

**Cost.** What it had read when it was put out is read again, as with other clients. A commit just as it comes back can cost one more rebalance.
So can the first commit, however late, of a program that seeks in its listener and so never asks for the group's offsets. That commit fails.

**Still open for a commit that overlaps the rejoin.** `commit()` takes the positions when it is called, and the id and generation only when it is sent. The old positions are stored, as they were before the fix, in three cases:

1. The connection is lost in the middle of the join. Only that connection knew that the newcomer had been a member.
2. The program calls `committed()` behind the sync, and then commits. That request for offsets ends the refusal.
3. The commit waits behind others until the member has asked for the offsets.

No fix exists for the third. The coordinator gets the same from a member that joins, asks for the offsets, and commits that position of the new topic on purpose.
No cure was tried for the other two, and it would leave the third. For the first, every aiokafka that joins would have to be refused so, and each that seeks would then lose its first commit.

**Still open for old releases.** aiokafka 0.13 to 0.15 pass the tests, and 0.12 fails both cases. It commits in version 2, as other clients that greet in v0 do, so it is not told apart, and its refused commit still makes it forget its id.
The rule was not widened to those clients, which were not tried with it. The coordinator's `a_member_whose_session_ran_out_cannot_commit_as_an_outsider` and `an_expelled_member_cannot_commit_as_an_outsider_at_the_next_coordinator` script that commit, and are expected to fail.

**Still open, and no fix exists.** aiokafka also leaves by itself, when its program has not polled for `max_poll_interval_ms`. It then forgets its id whatever it is answered, and the program's next `commit()` is an outsider's. Take two histories:

1. The program reads to offset 100 and stalls, and aiokafka leaves. The topic is created again. The program commits 100.
2. The program reads to offset 100 and unsubscribes, and aiokafka leaves. The topic is created again. The program assigns itself the partition, and commits 100 on purpose, as a tool does.

The coordinator gets the same requests in both, after any time and any number of times. So a fence that ends, by time or by count, lets the first through. One that never ends, even if only for the names that the member held,
refuses the second for good, and with it every consumer that uses `assign` in that group on the new topic. That fence was therefore not built.

**Tests.** `tests/clients/test_aiokafka_put_out.py`, where `test_a_member_that_left_for_being_idle_gives_a_new_topic_no_old_position` and `test_a_commit_that_overlaps_a_rejoin_gives_a_new_topic_no_old_position` are expected to fail, and `kafka/tests/protocol/forgotten_ids.rs`.

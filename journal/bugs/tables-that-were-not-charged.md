# What a connection remembered was charged to nobody

**How it showed.** One user described 1,024 groups, in KafkaJS's version, on each of 6,000 connections. The broker grew by 856 MB, at a steady 140 KB a connection. With one group each it took 17 KB.

**Cause.** Four tables last as long as their connection: KafkaJS's acknowledgements, backward commits and described groups, and the followers that a reader was sent to.
Each had a bound for one connection, and connections are free.

**Fix.** Beyond 16 KiB they are charged to the user, in a budget of 64 MiB for each thread. A user that is at its share, and holds most, loses connections that hold some:
as soon as their answers are sent if their tables grow, and otherwise within 3 s. No table is trimmed, since some guard against lost records. To its client the close is like any broken connection,
and a seek back [is still known](a-full-table-of-rewinds.md) on the next.

The same attack now stays at 139 MB, from 1,000 connections to 4,000.

At first the close did not wait for the answer. One that was larger than the socket's buffer was cut off, and so was its repeat on every new connection, while the older ones kept the room.

**Tests.** `a_producer_that_finds_no_room_still_gets_all_of_its_acknowledgement`, `acknowledgements_are_charged`, `rewinds_are_charged`, `described_groups_are_charged`, `what_another_thread_keeps_for_a_producer_is_charged`.
`remembered_groups` joins the test that runs every attack at once.

**Cost.** On one thread, a user can keep about 700 KafkaJS connections that each write to 4,000 partitions there. Those that write to 450 are charged nothing.
Any more of them have to connect again after each such request.

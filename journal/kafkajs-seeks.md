# KafkaJS seeks by committing

**Problem.** Other clients keep their position in memory. KafkaJS, with `autoCommit`, seeks by committing the new position and then asking the coordinator
where the group is. A handler in `eachBatch` that sought back to a failed record had its batch committed first. Its seek was then "a member's backward commit":
success, and no change. It read the higher offset back and went on from there. It handled 1 record of 15, with no error and no lag.

| option | verdict |
|---|---|
| Let the offset go back | The promise is that it never does. |
| Give the lower offset back to that member alone | OffsetFetch would go backward for whoever has that connection, and a rebalance still skips. Reasoned. |
| Refuse every member's backward commit | Java's `commitSync` throws on it, so any application that seeks back would stop. Seen against Kafka, with the code injected. |
| Refuse KafkaJS's | With `autoCommit: false` it keeps its own position and commits backward to no harm, all through a replay. A refusal ends its consumer. |
| Fail any OffsetFetch that follows a backward commit | Java's `committed()` after a seek would throw. |
| **Fail it for KafkaJS only** | Chosen. The skip happens at that read and nowhere else. |

So the handler gets an error, not its records. No answer that keeps the promise can give it both. `tests/clients/test_rewinds.py` has six clients seek back and commit,
and four of them then ask for their offsets, to see that they carry on.

**Telling KafkaJS.** The client id and the assignor's name can be set by the application. But KafkaJS stops at OffsetCommit v5, and no release of Kafka
did: 2.0 has v4, and 2.1 has v6. None of our other eight clients sends it. If KafkaJS ever sends a later one, its test fails.

**The connection remembers, not the coordinator,** because OffsetFetch names no member. It also makes the error come even if the coordinator moves between the two requests.
A join clears it, since a member then asks because it has new partitions. For a connection that breaks in that moment, [the broker remembers too](bugs/a-seek-over-a-broken-connection.md).

**Resets.** KafkaJS commits -1 for "latest" and -2 for "earliest". Both used to mean "the start, if the group is behind it". Now they are the end and the start, as the partition's leader
gives them after the commit arrived. We first meant to take -1 as the end from every client. But to Kafka it means "no offset", after which a client may well start from the
earliest, so for any other client going to the end could skip records. Theirs change nothing.

**What we could not mend.** `admin.setOffsets` runs a consumer of its own, and waits for its first fetch. If that consumer meets any error, the promise is never settled. So a rewind by
that call [no longer reports a false success](bugs/resets-that-kafkajs-took-for-done.md), but the error is only logged, and a script that awaits it ends with status 0.

# Refusing offset commits beyond a partition's end

**Problem.** In Kafka a commit that is too high does little harm: the next fetch is out of range, the consumer resets, and it commits lower.
In Weir an offset cannot be lowered. After one `seek` past the end, a librdkafka group skipped records at every start, and KafkaJS read nothing
while it sent 500 fetches and 500 commits a second. We had written this down as a limit.

The group's shard is seldom the partition's, and a consumer that keeps up commits an offset that is milliseconds old. So whatever the coordinator
already knows is usually too old to pass it, and must never be used to refuse it.

| option | verdict |
|---|---|
| Let a commit lower an offset that is beyond the end | By the time anybody looks, the end may have passed it, and OffsetFetch would go backward. Reasoned. |
| Cut the offset down to the end | The client is told that it has what it has not, and the group skips all that was unread. Reasoned. |
| Check afterwards, and delete | The same, with a window. Reasoned. |
| Every leader announces all its ends | 4,000 ends to eight brokers five times a second, and a commit waits up to 200 ms for the next. It still needs a confirmed answer to refuse. Reasoned. |
| The sealed end, from the catalog | A minute old. It passes only a replay. Reasoned. |
| **Ask the partition's leader, unless a known end is high enough** | Chosen. |

**Most of the design is about not asking.** An end never falls, not even in a disaster, which skips ahead. So an offset passes at once if it
is no higher than the stored one, than any earlier answer, or than what a replica on this broker has applied, follower or not. With three brokers
that is nearly always. Otherwise each shard gets one request at a time, shared by all commits that wait, and a busy shard confirms its
leader with the next entry that it commits anyway. Nothing was added to the produce path.

**Refusing takes more.** The request must have left after the commit arrived, so requests have serials, and the process's life, lest an answer to
an earlier process count. The leader must be confirmed after the request reached it. A partition that is moving is left out of the answer. A read-only
shard is about to skip a hole, in which the consumer may truly be, so its end passes offsets but refuses none.

**The price.** When a shard has no majority, commits of *new* offsets in its partitions get code 14 after a second, even in groups on other shards.
The consumer cannot read on from there anyway, and the other partitions of its commit are stored. We chose 14 over 15, which sends clients looking for a coordinator.

**We first let every commit wait its second.** A connection's requests are answered in order, so a consumer that commits after each poll fell a second further behind with each,
and its heartbeats with them. In the test, 300 commits on one connection were still being answered after a minute. Now a shard that has been silent for a second is not waited for. It is asked every
50 ms until it answers, whether or not commits come, so that the first commit after an outage is not refused for an old silence.

**Order matters in the coordinator.** A member's position in a deleted topic is usually beyond the end of its namesake. If "beyond the end" came
first, the member would not be put out of the group, and could commit the same position once the new topic had grown. So the node only reports what it learned, and the
coordinator decides.

**Checks.** The simulator's clients used to commit the time of day. They now commit the furthest offset that any client has seen, lost records included, a little
less, a little more, or a million more. The oracle fails a refusal of an offset that was seen, and any later look-up that ends before an accepted one.
Offsets now repeat, so each commit carries a serial as its leader epoch. The chaos run's clerk also counted upward without regard to the end, and now waits for records.
With the check planted away, 39 of 40 seeds failed. With a refusal by an older answer planted, 29 did.

## Spring and Flink, run at last

What the documents said of these two came from reading their sources. Both turned out so.

| client | what it did | what happened |
|---|---|---|
| spring-kafka 4.2.1 | read 1,000 records, called `seekToBeginning`, and committed after every 50 | It read each again, then 100 new ones, and the group ended at 1,100. No commit failed. |
| Flink 2.0.0, with its Kafka connector 4.0.1 | read 1,000 with a checkpoint every 300 ms; a second job under that group began at the earliest offset | It read each again, then 100 new ones, and the group ended at 1,100. It logged 18 failed commits, and never restarted. |

Spring's is a system test. Flink's was run once: it takes 80 MB of downloads, its own Kafka client and 45 s. A restore from a savepoint was not tried.

# Sparing what Kafka's active segment would

Weir compacted whatever was sealed, which [gave Kafka Streams wrong results](bugs/compaction-that-came-too-soon.md) after a lag of 62 s. Kafka has the same hazard, but only when a segment rolls: once in 7 days or 1 GiB.

Two things pull against each other. Applications from Kafka expect recent updates to stay. But the released manual says that a partition is compacted once half of it is new, and programs wait for that on default settings.

## The options

Two were built. The others were judged by reasoning.

| option | verdict |
|---|---|
| a default `min.compaction.lag.ms` of minutes | It only moves the threshold. MirrorMaker needs days. |
| a default of 7 days | It bounds no size, conflicts with a shorter deadline, and spares no record that is written with an old date. |
| a window that slides behind the end | With a deadline some record leaves it on every turn, and each time the prefix is rewritten. |
| all dirty records are one segment | It was built in the commit "compaction: spare what Kafka's active segment would", and reverted. It cured all three of the tester's cases, but three earlier reproductions waited in vain for a round. |
| the same, but a round may pass records that supersede nothing | Those three only wait for a round, so they would pass. But the rounds would be useless, and a program that waits for an old value to go would still wait for a week. |
| spare any partition that is being fetched | A program that waits for compaction fetches too. |
| spare what a group has not read | **Chosen.** It cures two of the three cases, and the third once its application has an offset. |

In the third case, a table is written twice, and an application first starts after the seal. Until it starts, the broker sees just what it sees of a program that waits for compaction. So no rule can serve both.
We first dismissed the chosen rule for that, and because MirrorMaker has no group. Its topic is now known by its name, `mm2-offset-syncs`, since nothing else shows that it will be read again.

## The rule

A round stops at the lowest offset of any group for which the sealed records from there on are below `segment.bytes`, and span less than `segment.ms`. An abandoned group is thus passed, without harm to a live one ahead of it.
The time is the span of the records' dates, as in Kafka, so a replay of last year's hour is spared too. The end of an idle partition is spared for good, also as in Kafka.

A group's offsets are in its own shard, which may be any. Asking each leader would need a new message, so the compacting broker reads the shards' latest checkpoints. It does so only while a partition is due, or would be but for its readers.
What was sealed since its last look counts as unread. A first version waited a turn after each look, and `a_long_backlog_is_compacted_over_a_slow_bucket_though_no_broker_lasts` then reached offset 2,228 of 2,400. A look with news now begins a turn at once.
At first a look was trusted at any age, and a deadline did not wait for one. An independent tester showed that rounds for a deadline or for tombstones then passed live groups. A look is now forgotten after three turns, and no prefix grows without one, which delays a long deadline by the time of a look.

## What it meets

- **A seal.** A group counts from the seal of its first commit, which can be `seal.interval` later.
- **A deadline.** It used to count from the last round, which no producer's clock can move. A spared record outlives rounds, so only its date is left, and that may be `message.timestamp.after.max.ms` ahead.
  The deadline therefore comes that much earlier. A topic whose deadline is not over twice that spares nothing, and reads no checkpoint.
  Nor does it spare a date that is further ahead than is now allowed.
- **`retention.bytes`** counts what is spared. An independent tester showed that an abandoned group so made it delete 200 keys' only values. Such a topic now spares nothing.
- **A transaction.** The survey reads past a group's offset for the markers of what lies before it.
- **A round for another reason,** such as an expired tombstone, a trim or a neighbour in the same object, takes no spared record.
- **Damage.** A checkpoint that cannot be decoded is passed over, so that it stops no topic's compaction.
- **A disaster or a rewind** can take a group back below the prefix's end. Nothing was spared for that.
- **An upgrade.** Nothing is stored, so brokers of both builds can share the work. The rule holds once the last is new.

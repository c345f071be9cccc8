# Sparing what Kafka's active segment would

Weir compacted whatever was sealed, which [gave Kafka Streams wrong results](bugs/compaction-that-came-too-soon.md) after a lag of 62 s. Kafka has the same hazard, but only when a segment rolls: once in 7 days or 1 GiB.

**This rule is not in the product yet.** It was built in the commit "compaction: spare what Kafka's active segment would", and reverted. It cured the testers' cases, but it changes a documented default, and had no independent test.
Three earlier reproductions of compaction also wait for a round on default settings, and need `segment.ms=1` beside it.

## The options

Only the last was built. The others were judged by reasoning.

| option | verdict |
|---|---|
| a default `min.compaction.lag.ms` of minutes | It only moves the threshold. MirrorMaker needs days. |
| a default of 7 days | It bounds no size, conflicts with a shorter deadline, and spares no record that is written with an old date. |
| nothing supersedes a record below a group's offset | MirrorMaker's topic has no group, nor has an application that has yet to start. |
| a window that slides behind the end | It is safer than Kafka. But with a deadline some record leaves it on every turn, and each time the prefix is rewritten. |
| all dirty records are one segment | **Chosen.** It has Kafka's settings and meaning, and stores nothing new. |

## The rule

A prefix grows only once the dirty records fill `segment.bytes`, have gathered for `segment.ms`, or are overdue by `max.compaction.lag.ms`. It then grows to the sealed end.
Kafka does about the same, since its dirty ratio rises only at a roll, when the new active segment is nearly empty.

The time is the span of the records' timestamps, as in Kafka, and not their age, so a replay of last year's hour is spared too.
By that alone an idle partition would never be compacted. So the time for which the compacting broker has seen the records wait also counts. A restart begins that again, which only spares them for longer.

## What it meets

- A round for another reason, such as an expired tombstone, a trim or a neighbour in the same object, rewrites the prefix and takes no spared record.
- A deadline still holds. It counts from the last compaction too, so a partition with a deadline spares nothing in its first round, or in the first after a long pause.
- A link's first copy of a table that spans over `segment.ms` is compacted to its end. What is copied later is spared.
- Nothing is stored, so brokers of both builds can share the work during an upgrade. The rule holds once the last is new.

## What it costs

A table used to be restored from at most three times its keys. It now takes up to a segment more, unless `segment.ms` is short. A test that waits for a round must set that, or a deadline.

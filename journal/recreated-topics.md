# Keeping a recreated topic apart from the deleted one

A topic is deleted and created again while a group reads it. Consumers know it by name, and keep their positions. The next commit
gave the new topic the old one's offsets. Kafka does the same, but there the next lower commit mends it. Here an offset never
goes back (P7), so it stayed, and the group skipped that many records.

We reproduced it by pausing a consumer that had read 100 records, replacing its topic, and letting it go on or close. With Java,
librdkafka and aiokafka, which sends no leader epoch, records of the new topic were never read in all six runs.

## Options

Only the last was built. The rest were reasoned about.

- *Judge by the commit's leader epoch.* It would cover `assign` too. But several clients send none, and an epoch is a shard's term, which a
  topic may share with its namesake. The catalog knows no terms, so it cannot start the new topic above them.
- *Let an offset be replaced if it lies beyond the partition's end.* The end is on another shard, often on another broker. And once the
  new topic is the longer, which is when records are skipped, it proves nothing.
- *Let the first offset in a new topic fall once.* That is Kafka's behaviour, wrong answer included, and it gives up P7 for honest commits.
- *Start the new topic at the old one's end.* Every stale position is then harmless. But everyone expects a new topic to start at 0.
- *Rebalance, and ignore commits from generations older than the topic.* A cooperative consumer keeps its positions through a rebalance, and
  commits them in the new generation.
- **Give each member a horizon, and expel it when it commits beyond that.**

## The horizon

Topic ids only rise. When the group's leader assigns, the coordinator notes for each member the next id that the catalog would give. A commit for a topic
at or beyond it cannot come from that assignment. The member is told that it is unknown, which is the one answer at which eager and cooperative
consumers alike drop their positions. Its offsets in other topics are stored as usual.

- A rebalance moves the horizon on, so a regex subscriber commits for a new topic at once. But it stays while the member's last assignment
  names a topic beyond it, which is the cooperative case. So the coordinator now reads the topics' names out of assignments.
- The refused partitions get offset 0. With no offset, a consumer that starts at "latest" would skip what came while it joined again.
- Deleting a topic does nothing to a group by itself. Expelling at that moment would have cost every member of a regex group its uncommitted progress.
- Horizons are saved with the roster, so a new coordinator has them. They come last in its encoding, and a roster without them still loads, so the
  format stayed 2. (It became 3 the same day, [for another reason](producers-with-keys.md), and that reading was removed.)
- The coordinator asks its own copy of the catalog, and only its decision enters the log, so I1 holds. If that copy lags, the horizon is too low. That
  expels an honest member once, and repeats some records. It never stores a wrong offset.

## What we got wrong

We thought that expelling was the end of it. aiokafka still skipped records: it forgets its generation, commits once more, and only then joins. That
commit looks like an outsider's, and the group had just become empty, so it was taken. An expelled member's horizon now binds outsiders for as long as
its session would have lasted. On Kafka it would still be a member then, and outsiders would be refused too.

We also expected every client to read on. franz-go refuses, by design, to follow a name to a new topic id, and reports an error. The other eight now read all of the
new topic, even when it is already longer than their positions and nothing in a fetch is out of range.

## What remains

Nothing tells an outsider's stale commit from a tool's deliberate one, and no answer makes a consumer that uses `assign` drop its positions.
[P7](../docs/promises.md#p7-a-committed-group-offset-never-moves-backward) says so.

## Records, too

A fault test of five brokers found the producers' side of this. Two brokers could not hear the catalog's leader, but still led shards with a
majority. A topic was deleted and created again. Produce names its topic up to v12, so those two took the name for the old topic, and acknowledged
records into it for as long as the link was down: 1,500 in one run. The simulator had missed it, because its clients produce by id.

Only the last option was built.

- *State it as a limit.* Kafka has the same race. But these records were sent after the creation was confirmed, and nobody deleted them.
- *Have a leader stop when it does not hear the catalog.* That gives up I3, and needs a clock.
- *Answer DeleteTopics only once every shard has logged it.* A deletion that timed out still takes effect, and another client may create the name.
- *Let each creation carry the least version that the shards have adopted.* Then every broker must hear every leader, and a name stays marked
  until the next creation, so a shard that fails a week after the deletion could still hold it up.
- **Hold the name back in the catalog, and let its leader free it.** Leaders announce the version of the last brief that they applied, at once if it
  lost a topic. A deletion changes every shard's brief. When all have passed it, the catalog's leader commits `FreeNames`. From then on no
  ledger knows the old id, so a stale broker can only refuse.

Until then a creation is rejected retriably, and the broker retries it for the client. The price is that one shard that is down, or deaf, keeps
a name that was deleted meanwhile from being used. We wait for all shards, and not only those with the topic's partitions, because any may hold a group's offsets for it,
and one version is simpler than a set. Records that a deaf leader takes for a deleted topic with no namesake are still deleted with it.

The simulator now writes to the old topic, at every broker that still knows it, whenever a namesake has been created. With the check on names taken out, three of
the eight tellings of its story break P1.

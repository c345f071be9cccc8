# Every change of cluster version 7

[The changelog](../../CHANGELOG.md) has the upgrade steps, and what users notice most.

## Added

- **[`weir link`](../../docs/migration.md)** copies topics from Kafka or another Weir at their own offsets, with groups' offsets, ACLs and quotas. A promotion [compares compacted topics' keys](../../docs/migration.md#deleted-keys). ACLs take the operation ClusterAction, which allows it, and which All on the cluster includes.
- **[Writing in your own zone](../../docs/racks.md#writing-in-your-own-zone).** A client whose id has `zone=RACK`, or whose listener has a rack, writes to the replica there. That about halves the bytes between zones.
- **[`compression.type=uncompressed`](../../docs/topics.md#honoured) is honoured.** Consumers of a topic that has it now get plain batches, as on Kafka. Set `producer` to keep them as they were sent.
- **[Rewinding](../../docs/groups.md#rewinding).** `weir group rewind` takes a stopped group back in one step. `weir group alter` lets one group, or all, take lower commits as on Kafka, so that `kafka-consumer-groups --reset-offsets` works.
- **[Certificates and OAuth tokens](../../docs/identities.md)** log clients in, and brokers keep [an audit log](../../docs/security.md#the-audit-log).
- **[Compaction](../../docs/topics.md#compacted-topics).** A topic that already has `cleanup.policy=compact` keeps every record until you give it a `max.compaction.lag.ms`. A new one is compacted.
- **[A Debian package, a tarball, an image and a Helm chart](../../docs/install.md#2-build-and-make-the-secrets).** They come with [a front](../../docs/install.md#the-front), which takes every client away from a silent broker.
- `weir group describe --ages` shows a group's lag in time. Brokers log the cause of slow acknowledgements, and `weir status` links to the page by `https` if there is a certificate.
- A classic group whose assignor leaves partitions out no longer rebalances at each change of its coordinator.
- **[History is regrouped by topic](../../docs/history.md#regrouping-by-topic)** on shards with many small topics, which makes their replay and deletion cheap.
- Metadata v13 is served.
- A broker that returns from a power cut [resets the connections that it lost](../where-the-time-goes.md), so their clients do not wait out a timeout. It keeps their addresses in `data_dir`.
- A broker hashes a right PLAIN password only once, so producers follow a lead to it sooner.
- `weir_ack_read_seconds` and `weir_seal_upload_seconds` time two more phases. `weir bench company` is the main job at full size, and `weir bench merge` takes runs with a replay.
- franz-go no longer waits in a rolling restart. A leader that it has used [takes up to 5 s longer to stop](../../docs/operations.md#a-rolling-restart).
- A fetch session's [quiet partitions](../subscriptions-for-quiet-partitions.md) cost its fetches nothing, and one that gets a record now and then costs little more than that record.
- Uploads and replays give way to replication on a full link.
- `weir status` says that sealing is behind once a range has waited for about half a minute.
- [Replay](../replay-at-a-companys-size.md) is several times as fast over a slow bucket, and takes less of the processor. A broker may open about 1,000 more connections to the bucket for it.
- Large entries are written to the log without a copy.
- `weir_ack_seconds` and `weir_request_seconds` include the wait in the socket, so they show a broker that is short of processors.
- librdkafka [leaves a frozen broker](../../docs/clients.md#for-every-client) within 3 s, where it took 60.
- `weir status` names replays that `cold.memory` starves.
- A cluster holds [150,000 topics, and 1,500,000 partitions and users](../../docs/sizing.md#how-much-a-cluster-holds). Large groups form sooner, and heartbeats no longer grow with the cluster.

## Changed

- **A busy shard needs less of its thread.** Client threads compress its records, and light users wait less beside a flood.
- **Behind a bucket that takes less than is written, partitions take turns.** An idempotent producer may then get NOT_ENOUGH_REPLICAS at once, which it retries.
- **A moderate replay no longer spreads the leads,** so it delays acknowledgements far less.
- **`log.compress` is unset by default.** A shard that takes over 16 MB/s within one rack then compresses only while its disks, links or bucket are behind. Set it to `true` if you pay for traffic between brokers that have no `rack`.

## Fixed

- A topic with a replication factor of 1 or 2 can be [read in every zone](a-low-factor-crossed-zones.md).
- `/readyz?cluster` no longer passes [before the broker has heard every voter](a-restart-beside-a-cut-link.md#on-a-crowded-machine), and a repair takes a spare in quarantine before one that cannot be filled.
- Sealing keeps up with thousands of topics over a slow bucket, and goes on while listings fail. Small topics [share objects](../../docs/history.md#when-the-bytes-go) more often.
- Trimmed or expired records just below a partition's start [leave the bucket](../../docs/history.md#when-the-bytes-go). `weir upgrade finish` has the index read once, to find those that are there already.
- Records no longer stay on a quiet broker's disk. They are written over within `log.overwrite_within` of their seal.
- A move by hand that formed a chain with another paused its partition until the bucket had archived it, which took 25 s and more over a slow one. It now waits for its turn without a pause.
- A damaged log no longer takes the checkpoint of a fork from cluster version 4 for its own.
- After a change of coordinator, a classic group's leader could give partitions to a member that had gone, and nobody read them.
- A restore from a copy no longer takes a rehearsal for the real history, hides committed records unasked, or shows aborted ones. It refuses a copy that it sees change.
- A restore gives one time from which to send records again, which a shard without partitions does not spoil. `--json` has it as `send_again`.
- A store that begins to ignore create-only PUTs, as Ceph's does with versioning, is noticed within about 30 s of a write. Sealing stops, and the status says why.
- After a restore or a revival, librdkafka's position reaches the end of an idle partition, so a schema registry starts. A fetch in a hole now gets a marker in place of an empty batch.
- One wrong clock of three no longer dates records or admits dates from the future, even during a rolling restart. Clocks that are set back make nothing expire early, unless [a stop of the whole cluster hides the step, and the bucket's clock does not show it](../../docs/known-issues.md).
- A revoked user no longer goes on at a broker or a shard that is cut off.
- A catalog's revival could drop a confirmed change that its survivor had stored, and then expire records by an older retention.
- Over a slow bucket, a restore could undo confirmed deletions, and those whose repeat was told that there is no such topic or group.
- An exactly-once application that ran through a restore or a revival could skip input, or trim it.
- So could one with `auto.offset.reset=latest` whose first commits were lost. A group's first transactional commit in a partition now [waits up to 4 s for the bucket](../../docs/transactions.md#offsets-in-a-transaction).
- With transactions on, a shard without a majority stopped trims on all the others, and any group could hold trims back after a disaster.
- A write that a classic producer gave up before an abort is never committed with a later transaction, also after an election, a move or an undeletion.
- kafka-python's commit fails if its transaction has timed out.
- KafkaJS, and any client that is taken for it, has its gaps and old repeats refused. Its retries are no longer stored twice for 70 minutes after a gap.
- A batch of a producer that a partition does not know no longer overtakes a refused one across reconnections.
- Idle transactional ids expire even while new ones that count upward keep coming.
- No position in a deleted topic makes a consumer skip the start of the next of that name, even if it uses `assign` or has lost its membership. Valid commits of transactions and of kafka-python are no longer refused there.
- A member that runs through a topic's recreation no longer reads its first records twice. At `auto.offset.reset=latest` it [skips none](../../docs/topics.md#a-name-that-is-used-again), even if the topic was gone for a while.
- An undeleted topic has its groups' offsets, however full their room is. A place that was kept through a deletion no longer moves backward after a trim.
- `/readyz` no longer says yes before the Kafka port listens, and a broker's restart is not reported as a duplicate id.
- A backup that began before a restore from a copy had finished could lack a checkpoint.

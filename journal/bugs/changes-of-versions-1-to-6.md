# Every change of cluster versions 1 to 6

The changelog has each version's upgrade steps and its main changes. These are the full lists.

## Cluster version 6

This version only fixes bugs. Some of the fixes wait for `weir upgrade finish`.

### Fixed

**Records and sealing**

- Records could be acknowledged and then lost: behind a log entry that had no good copy, beside a follower that knew of a revival or restore, or on old disks that had their marks.
- A range counted as sealed although its objects had gone to another store.
- After a restart, replicas could judge a very late copy of a batch differently, which moved acknowledged records to other offsets.
- Restarts over a slow bucket stopped sealing for minutes, or cost a broker the proof of its clean stop.
- A restart made a jump of the clocks count at once, which expired young records and purged deleted topics. A wrong clock could date records and deletions, also one that the bucket shared and that was set far back during a stop.
- Retries were stored again under a quota, and in an outage of the bucket that outlasted librdkafka's timeout.
- A held produce could go to the next topic of its name.
- Repeated changes of leader made the producers' checkpoint outgrow a small log.
- Purged, expired and trimmed records stayed in objects that they shared with live ones. They now [leave the bucket](../../docs/history.md#when-the-bytes-go).
- An idempotent batch could overtake one that was refused for an unknown topic, a checksum, a clock, a move or an abort.
- A damaged log without a leader could take a forked history, although its entries' headers showed the fork.
- A broker that ended just after a clean restart lost its proof.
- After a clean stop and a reboot, a log whose end was damaged passed for whole, so a single broker reused offsets.
- Over a slow bucket, old disks reused sealed offsets, and an empty disk could join a survivor from before a restore.
- Over a slow bucket, retention lost its progress at each new leader, deletion fell behind, and a cluster that was founded before version 4 could not finish its upgrade.
- A deleted topic, or one lost index object, held up the deletion of its shard's other objects.
- A user who had very few producers waited at a table that other small users had overfilled.

**Reads**

- A fetch that waited for `fetch.min.bytes` could skip sealed records. Every response's offsets are now checked, and `weir_fetch_mismatches_total` counts what is withheld.
- A consumer that polled seldom fell behind without end, got nothing of a backlog, or had no turn at the bucket. Its fetch may now wait up to 3 s beyond `fetch.max.wait.ms` for records that exist.
- Consumers stayed at a follower that had lost the bucket, or that refused them.
- kafka-go read a partition again from its beginning after waiting in a hole.
- A search by time found records that have no timestamp.
- A restarted broker answered for a moment from its old catalog.
- At a hole, kafka-python 2.0 crashed, and librdkafka could report a message that was too large. sarama skipped the records beyond one, once retention had taken those before it.

**Groups and undeletion**

- After `weir topic undelete --as`, clients of the old name reached that topic.
- Consumers could skip or replay records after an undelete, and idempotent producers ended.
- A purged group came back with an undeleted topic.
- A stable classic group could leave added or returning partitions unread. The status now names one that still does, or that lacks room.
- A KIP-848 member could hold up its group after a topic's deletion, or have its commits refused when a new topic matched its pattern.
- A static consumer could not change its group protocol.
- A coordinator that lagged could leave an undeleted topic out of a group's offsets.
- In a recreated topic, a group could skip the first records of some partitions, and running librdkafka clients could be stuck, also at partitions that were added later.
- A kafka-python member that had joined again could commit its old position in a recreated topic, so that its group skipped records.
- One user's many small deletions could purge another's deleted offsets.
- A classic group that had no room for new partitions stopped reading those that it had.
- A dead member kept its partitions while no coordinator lasted four seconds.
- librdkafka's applications saw error 14 if they committed during a short outage of the partition, or if their coordinator had not heard of the topic.
- librdkafka's admin client crashed when a group's coordinator had moved, and its `offsets_for_times` gave up after 15 s.

**Security and quotas**

- Rights outlived a rename on open connections, and a removed ACL on a waiting fetch. Rights that were granted after a deletion reached what had been deleted.
- Requests were denied during a revival of the catalog, even `admin`'s.
- PLAIN refused a password that was changed for SCRAM-SHA-512 alone, and a change of the secret showed which users exist.
- `request_percentage` counted pauses, and could shut a user out for good. Debts were forgotten beside thousands of clients, or when another quota changed.
- `controller_mutation_rate` held neither concurrent requests nor creation on first use. It could hold a deletion until after its client had given up.
- Throttled clients, or a flood of commits, could hold up other users' producers.
- Passwords reached the admin port in the clear although the broker had a certificate, and nothing slowed guesses across connections.
- A broker that heard no other described settings, users and ACLs to users who may have been revoked.
- A broker that had missed a wide revocation hung up on everybody. It now reads the revocation from the bucket.
- Several users together could take all the groups' room, and one could fail another's producer whose id was older than version 4.
- A quota could hold a request until its client gave up. It now holds a produce for 15 s at most, and a fetch for 1 s.
- A consumer, above all kafka-go, could starve under a quota that it shared, and a tight quota put sarama out of its group.
- A storm of logins over slow links did not get through a broker that was short of open files.

**Transactions**

- A transaction could take an earlier one's fate after a revival, or stay open.
- A batch that a broker had held could join the next transaction. So could a request that its producer had given up, which some clients' writes still could.
- Delayed offsets of an aborted transaction could be committed with the next one.
- Under KIP-848, a member could commit offsets in a partition that it had lost, which copied records twice.
- KafkaJS skipped a committed record or read an aborted one where two aborts overlapped. `weir consume` dropped a plain batch of a producer that had aborted.
- A reader at `read_committed` was not led past a hole while a transaction was open, and got nothing from a bucket that took over 2 s.
- Aborted records were read after a restore from a copy that lacked their marker.
- `weir transaction abort` did not fence the producer, a new leader forgot a stuck transaction's age, and `find-hanging --broker-id` failed.
- A recreated topic could get the old one's offset. The highest offset of a transaction counted and not the last, and a refused one did not always force an abort.
- Pending offsets outlived their group or topic. DeleteGroups and OffsetDelete now get NON_EMPTY_GROUP while any are pending.
- After a restore, groups could skip input, and a shard's replicas could disagree about offsets.
- A revival's report left out torn transactions and groups, and a cluster that was restored from hid records behind open transactions.
- One client's offsets, wide commits, fenced writes, repeated markers or descriptions could stop a shard or cause elections.
- A commit after the transaction's timeout ended Kafka Streams.
- A restore or a revival could abort part of a committed transaction whose records it kept.
- A revival left groups past output that it lost, and a restore took groups back although it kept their output.
- KafkaJS read aborted records after one whose key was four zero bytes.
- `weir transaction abort` failed, or returned only after 30 s, on a cluster that had been restored from.
- A repeated InitProducerId ignored a new transaction timeout.
- A copier that kept running through a restore or a revival skipped input. It is now put out of its group at its next transaction, with some exceptions.
- A second producer's commit could leave a group past the first one's lost output.
- Kafka Streams could lose output in a restore. DeleteRecords behind a transaction's offset now fails until that transaction is sealed. With transactions on, it also [needs every shard's leader](../../docs/transactions.md#after-a-restore-or-a-revival), and passes no group just after a disaster.
- A Java producer whose commit overtook its records on a busy machine ended with INVALID_TXN_STATE.
- With a small log, added shards ended transactional producers, and offsets that a group had already were refused for room.
- A reader at `read_committed` waited at a long transaction while its leader's catalog lagged.

**Restores and revivals**

- A revival moved records that every disk had to other offsets, brought back trimmed records, or undid a deleted topic's settings.
- A catalog's revival dropped a change that its survivor had applied shortly before a crash. [A narrower case](../../docs/known-issues.md#a-record-is-missing-or-is-stored-twice) is left.
- The status advised reviving the source of a move in doubt before its target, which failed.
- A restore from a copy dropped groups' offsets if a deletion, growth or revival came during the copy.
- A restore that was tried on a backup hid all that was copied there later. The next one now [asks which history is meant](../../docs/disasters.md#a-restore-from-a-copy), and `--from-era` says.
- An empty broker could join a rehearsal that had the same era as the real restore.
- A restore from a copy could give up groups' offsets if its `backup.window` was shorter than the lost cluster's.
- A restored cluster purged and expired groups before `weir resume`.
- A restore just after `weir grow` needed no `--accept-data-loss`, and a vouch after an interrupted growth ended the cluster.
- Dry runs counted records behind damage as kept, or missed a running cluster. A rehearsal made a single broker call its disk old.
- A restore undid deletions, trims, changes of settings and revocations that had just been answered. While the bucket works, their answers now wait for it. Over a slow one, that wait is [still too short](../../docs/known-issues.md#data-or-a-right-outlasts-its-end-or-a-limit-does-not-hold) for groups that are deleted together.
- A restore from a copy overlooked missing objects of an earlier era, and shared its checkpoints with the lost cluster.
- One old disk that turned up after a restore could not be read. `weir read-out` prints its records.
- An interrupted `weir grow` could make a single broker call its disk old.
- A restore from a copy that had a gap in its archive could empty a topic, for a purge that never happened.
- A given-up disk of a newer cluster version ended brokers that had been rolled back.

**Disks and moves**

- A leader kept the lead although its disk was short of room, or its reads hung.
- A repair took a spare that was stalled or cut off, and an empty disk copied only from a voter that could not read.
- A broker with a stalled disk kept clients from finding new topics. It could outgrow `memory`, and so could a follower of a busy shard and a quiet one.
- Partitions did not move over a slow bucket. If the bucket twice takes over 2 s, a move's third attempt may now pause its partition for up to 5 s, or 20 s if it has more than 64 producers.
- A partition that was being moved waited for a bucket that was down, or for a catalog that failed after the hand-over. One with more than 64 producers still does.
- `weir move` found out late that a log could not hold a partition's open transactions.
- A repair waited for a disk that was too small, although another spare had room, and that wait stopped balancing.
- A shard was not sealed while its leader was cut off from the catalog's, and the third broker had lost the bucket.
- Sealing fell behind while a voter of the catalog had a full disk, and a shard's lead could go back and forth between a short disk and another.

**Commands and the status**

- The steps for a cluster that was restored from lost the sealed part of a transaction. They now begin at the `stable` offset, which `weir topic describe --json` gives.
- `weir verify` did not say that the archive's spare snapshot was missing.
- An offset of 0 with space around it made a trim delete everything, and an advance skip everything. `-0` meant the start.
- A refused `weir topic alter` could have changed the settings.
- Added shards, new topics, moves and `weir upgrade finish` could leave partitions on a shard that took no writes.
- `weir group advance` left out partitions with no commit, and `weir produce --from-json` stored nulls for wrong lines.
- `weir consume --follow` exited in an outage of the bucket, and a command failed if its first broker died after the greeting.
- `weir verify --progress-file` could check a former topic of the given name.
- `WEIR_TLS=false` did not override a profile, and a byte order mark in a PEM file stopped a broker.
- The status did not notice two brokers with one address, or a cut link, for which `weir status --wait` and `/readyz?cluster` now wait. Plain `/readyz` fails at one end of a cut that has lasted 10 s.
- A paused broker called running ones down, and each new leader counted the age of unsealed records from 0.
- A topic of one replica was under its `min.insync.replicas`, and `kafka-configs.sh` could not describe users on an open cluster.
- The recipe for MirrorMaker copied aborted records, and could leave a new group without offsets.
- `weir consume` could leave out partitions at a broker whose catalog was old. With `--group` and `--from end`, it skipped what came to a quiet partition between two runs.
- `weir vouch` said that it had vouched for an empty disk.
- `weir verify` overlooked damage to the archive's spare snapshot, and `weir found --if-unused` took a stray object for a cluster.

## Cluster version 5

This version closes ways to lose records, or to store them twice.

- A deleted topic or group [can be brought back](../../docs/undelete.md) for a day.
- An idempotent producer's retry is recognised for ten minutes, however many producers there are.
- A copy of the bucket that takes up to two hours [is a whole backup](../../docs/operations.md#backups), and a restore from it reuses no offset.
- A cluster has either a single broker, or three replicas of every log that takes writes.
- [Transactions](../../docs/transactions.md) can be turned on with `producers.transactions`. There are `weir transaction`, `weir bench transactions` and ACLs on transactional ids.
- An upload counts only if the bucket's answer proves that it was stored.

### Added

- One user's flood now adds only milliseconds to another's acknowledgements. [Light users go first](../fair-shares.md), and get the last of a full log. `weir bench neighbours` measures it.
- [Kafka's client quotas](../../docs/quotas.md) work, through Kafka's tools and `weir quota`. They count for the whole cluster.
- `weir top`, the status page and the metrics show [who uses what](../../docs/quotas.md#who-uses-what). `weir status` says when acknowledgements are slow, and why.
- `weir topic undelete` and `weir group undelete` bring back what was deleted. `list --deleted` shows it, and `purge` makes the deletion final. `undelete.window` says how long it is kept.
- `weir grow` makes a stopped single broker the first of three or more, with all its records and no hole.
- `backup.window` says how long a copy of the bucket may take.
- `producers.retry_window` says for how long a retry is sure to be recognised. The status names the users whose new producers wait.
- The bucket has the new settings `bucket.encryption`, `bucket.kms_key`, `bucket.storage_class` and `bucket.virtual_hosted`.
- In a container, the default `memory` is at most three quarters of the container's limit.
- Weir serves OffsetCommit and OffsetFetch v10, which name topics by id. It also serves ListOffsets v11, DescribeGroups v6, DescribeQuorum and ListConfigResources.
- A broker describes the settings that tools ask for, such as `message.max.bytes`. A topic takes any of Kafka's values for `compression.type`.

### Faster

- A broker's shards share their writes to the log and to each peer, and each replica checksums a record once. `tuning.entry_pace` is now 1 ms, from 900 µs.
- From six brokers on, [about a third of them lead every shard](../../docs/operations.md#uneven-load) for as long as they keep up. Clients then send fewer and larger requests.
- A broker with only a few busy consumers answers them at once, where each record used to wait 4 ms on average. One user's many consumers no longer slow another's.
- One user's replay no longer waits for the bucket's index behind another user's hundreds.
- A quiet partition is replayed from the bucket up to eight times as fast. For that a broker may open 384 more connections to the bucket.
- The threads that serve producers take about an eighth less CPU for the same requests.

### Removed

- The rules of cluster versions 1 to 3 are gone, and eight known issues with them.

### Fixed

**Backups, restores and old disks**

- A copy of the bucket that took a minute could lose every group's offsets. A copy that received a deletion early left readers stuck.
- A restore from a copy could reuse offsets, ids and leader epochs, because it chose them by the clock.
- Objects that replication brought after a restore from a copy stopped the new cluster's sealing, and its next restore.
- A late write by a prefix's former cluster could stop a new cluster's restores and sealing. A new cluster's archive keys now end in its id.
- After a restore, an old broker that still ran could delete a new broker's marker, and so stop the others' sealing.
- An old disk from when a log had one voter could fork the history, reuse offsets, or stop a sound broker.
- An old disk that was more than 32 archive segments behind a restore did not see that restore at its start.

**Producers**

- Beyond 500,000 pairs of producer and partition, a shard stored retries twice, refused batches and held elections.
- After `weir restore --skip-missing`, a retry could be stored twice if its batch lay many ranges back.
- A partition with over 45,000 producers could not be moved. Now only a move that the target cannot hold is refused, before it pauses the partition. A partition stayed down if its target's disk filled just after the hand-over.
- Just after the catalog was revived, a group could seem to have no offsets in a topic that was created shortly before. Clients are now told to ask again.
- Just after it started, a broker with a wrong clock could fail sound batches with INVALID_TIMESTAMP. Clients are now told to retry until it has heard another clock.

**Consumers**

- While the bucket or the disk was slow, a fetch got no error and no records. brod takes that for a gap, and skips it.
- A consumer with a `fetch.min.bytes` could get no records, if it shared a connection that kept asking for a coordinator.
- After a disaster, OffsetForLeaderEpoch did not tell a consumer that records which it had read were lost. It also gave an end for epochs that never existed.

**The bucket**

- A PUT that a proxy redirected, or confirmed without storing it, counted as sealed, and its records were lost.
- A listing with status 200 and an error in its body counted as empty, and any 404 counted as a missing object. An old disk could then reuse offsets.
- A broker exited if the answer to a deletion named an unknown key.
- One unanswered PUT held up sealing for up to 150 s. It is now sent again after 4 s.
- Cold reads did not slow down when the bucket answered SlowDown.
- Requests failed while a token that was still valid could not be renewed.
- Errors did not name a wrong clock, the right region or the request's id.

**Requests and commands**

- When thousands of clients reconnected at once over slow links, each login was put out by a newer one, and none ended.
- A request with text that is not UTF-8 had its connection closed. A name that no topic can have was called unknown, and not invalid.
- `weir group describe`, `weir topic trim` and `--from=-N` counted the offsets of a hole as records.
- `weir dev` stopped its bucket together with its brokers, so they could leave no proof of a clean stop.
- As a container's first process, most commands ignored SIGTERM. So did a broker that was still reading its log.
- For a moment after two of three brokers were lost, the status could advise reviving a shard before the catalog.
- A misspelt level in `WEIR_LOG` turned all logging off.

## Cluster version 4

### Fixed

- A last survivor's fork could tell a true voter, which it knew as retired, that it was no voter. That disk then counted as lost, which could cost the cluster its majority.
- `weir revive --shard` was refused if the catalog was electing a leader, as it may be just after its own revival.
- While sealing was behind, a repair or a drain waited for a spare with a short disk, though one in as good a rack had room. It now tries that one after ten seconds.
- `weir revive` gave up a survivor that had just fallen silent, or that went down before a voter that returned had caught up. It now needs `--gone` there.
- The revival that the status advised could give up the survivor that it named, at a voter that had been away. The advised command now names the lost in `--gone`.
- Leader epochs fell after `--skip-missing`, if the copy had no trace of an earlier such restore. They now skip by the time, as offsets do.
- A last survivor's fork did not stop on hearing the cluster, if `weir drain --undo` had been run on it. A sole broker now takes none back, and retires none, until the bucket has shown its disk current.
- While coordinators kept changing, a dead member could keep its partitions for three sessions.
- Just after a disaster, a shard at half its bound of producers could forget a batch that was kept, and store its retry twice.
- In a crowded shard, some partitions of a wide topic remembered no producer. They stored retries twice, or refused their producers.
- A member of a KIP-848 group was put out if its heartbeats missed several coordinators in a row, as franz-go's can, though its commits reached them.
- After a commit at its former coordinator, a librdkafka consumer could keep dropping the new one until it lost its session. A fetch now stops waiting when a FindCoordinator is queued behind it. If it has less than `fetch.min.bytes`, those records wait for a later fetch, and are not left out again once its wait is over.
- While coordinators kept changing, a newcomer that led a classic group and never assigned held it up for good.
- A classic group could leave a topic unread that was created while its leader assigned, if its coordinator then changed.
- `--skip-missing` could leave a group in two shards, if the copy stopped between `weir add-shards` and its split of the groups.
- After `--skip-missing`, a retry was stored twice if its batch was newer than every checkpoint of its shard in the copy.
- `--skip-missing` gave a shard too late a time if it was interrupted and run again, or found no checkpoint of that shard. It now gives producers a time of their own, as `records_until`.
- Until an upgrade was finished, a request of a few hundred denials or removals of ACLs on topics or groups for `User:*` timed out, unless `admin` sent it.
- Until an upgrade was finished, a change that was on its way as its user was deleted could be made just afterwards, and so bring that user back.
- Until an upgrade was finished, a deleted user could go on writing and reading at a broker that lags. One that has lagged for 400 ms now serves only `admin` until it catches up.
- A broker that had missed a denial for `User:*`, or a removal of ACLs that named no user, hung up on users whose rights it had not touched.
- A change that would delete records could undo a later one, if it lay with another request behind it at a thread that stalled for under 40 ms.
- A Java program's repeated deletion could take the next topic of its name, or a group's later commits, if a proxy lost the answer and closed in order, or if the program stood still as it closed.
- aiokafka from 0.13 could give a topic that was created again the old one's offsets, if its session had run out, or if its coordinator changed as it was put out. It is now told of a rebalance, not that it is unknown.
- A deletion of an empty group that might be a repeat got NON_EMPTY_GROUP. It now gets UNKNOWN_SERVER_ERROR.
- At a change of leader, an idempotent KafkaJS producer could lose an acknowledged batch that was just like the one before. A send that may be either now fails with DUPLICATE_SEQUENCE_NUMBER.
- A consumer on librdkafka before 2.0 reported an error, and kcat on it exited, if it looked for its coordinator during an election.
- A librdkafka consumer could leave partitions unread while its coordinator was cut off from other brokers that clients reached.
- Without a secret, a damaged greeting let one broker pass for another, and a damaged length silenced a connection between brokers.
- `--skip-missing` gave a shard a time that was later than the checkpoint from which it took its groups' offsets.
- After `--skip-missing`, a retry of a batch that was kept was stored twice, though a checkpoint in the copy knew of it.
- `--skip-missing` could leave a group listed but out of reach, and did not say that recent groups may have no offsets.
- A shard took an old disk's sealed history for its own if both logs were cut at the same index in the same term, or if it restarted and skipped to the bucket's checkpoint.
- An early build of cluster version 2 or 4 that did not know its commit was not refused in a rolling upgrade. A build without git's history now says "no commit".
- Until an upgrade was finished, a retry was stored twice if its partition was handed over while the revival of its new shard was held up. A revival now first cancels the moves to its shard.
- A copy of a single broker's disk had to be wiped once the cluster had grown, if that broker had ever been restarted. One from its last run alone now catches up.
- `cargo run` warned that `WEIR_BUILT_FROM` is ignored.
- `--skip-missing` lost every group's offsets if shards had been added since the first missing object.
- With `--skip-missing`, a missing object cost its partition all later records, and the catalog all later changes. If it was about to expire, readers stuck at it. It now costs only its own records, whose offsets are named and skipped.
- `--skip-missing` gave out offsets again if a copy from before cluster version 4 had no trace of a revival. The restored cluster is now of version 4.
- A leader epoch might not rise after `--skip-missing`, if its partition had moved through nine or more revived shards.
- Restores with `--skip-missing` that each gave up the one before could use up the leader epochs.
- Around the holes that `--skip-missing` leaves, a retry could be stored twice, and librdkafka could report a lost batch as delivered.
- `--skip-missing` gave out offsets, topic ids and producer ids again if the copy had no trace of an earlier such restore, or of over six revivals. They now go on from a point that rises with the time.
- It still gave out the same ids, for up to 400 days after the cluster had itself been restored from a copy.
- A broker that stood still while it checked its bucket could say for a moment that a segment of the archive was missing.
- With `--skip-missing`, an object that one partition lacked cost every topic all that it had sealed since.
- Before cluster version 4, a leader epoch might not rise after `--skip-missing`, if its partition had moved between revived shards.
- `weir restore` and `weir verify` called segments missing when a late one of an earlier cluster lay beyond the archive's end. They now name that.
- Deletion fell ever further behind many busy shards with hundreds of topics each. Its 1,000 objects a second are now for every five shards.
- A new shard waited for its third voter after a mere crash of another.
- A partition stayed down in the middle of its move if its producers did not fit in the catalog's log, or in the target's. Such a move is now called off.
- A shard could be granted room in the log that the catalog still held.
- Just after a truncation, the catalog's log could take an entry that is larger than its share.
- `weir add-shards` could stop produces on logs that were half empty. It is now refused if a log would be full at its smaller share.
- After half of the brokers were lost, nothing was rebuilt, even on new ones.
- Log files that were deleted a second time, while the log waited for a bad sector in one, were not put back.
- A sync that failed while a deleted log file was put back did not make the broker doubt its disk.
- A cluster that shrank kept a fourth voter of the catalog, and some drains never ended.
- A drain beside a broker that was down could leave the catalog without a zone.
- A shard could wait for a retired broker, if its leader's disk was lost in a power cut just after the drain.
- A broker that was left alone took a proxy for the dead peer behind it, and sent its clients there.
- A broker that was cut off could not tell whether a peer ran behind a proxy that ends TLS.
- KafkaJS's `setOffsets` could resolve after a refused move, if the broker stalled for a second.
- `weir status --wait` did not return while the bucket was down, which stopped the runbook for a full log. `--wait --check` waits until all is well. One broker that alone is slow still holds it up.
- `weir status --wait` could hold up that runbook while the bucket was so slow that small writes were late, or uploads timed out.
- A late copy of a KIP-848 member's first heartbeat could give a partition two owners.
- If the coordinator changed just after a topic was created again, a classic group could read nothing for a whole session.
- `weir revive` gave up a damaged best survivor that was down, if the broker that was asked had restarted too.
- `weir revive --shard` gave up a survivor that went down just as a voter with fewer records came back. It now needs `--gone` if a copy has come up since the others were missed.
- A restored partition looked empty until `weir resume`, if a revived catalog had lost its topic's deletion.
- Two damaged checkpoints cost the catalog its majority, where an earlier build had restored it after a revival. Before cluster version 4 they still do, on voters that share no shard with a whole copy.
- Such voters also dropped their logs if the whole copy that shared their shard started over 5 s after another. They now wait a minute for it.
- A cluster that was revived on one broker, and rid of the others, served nobody after a reboot until `weir vouch`.
- Its old disk, after a false vouch, went on serving beside retired brokers that the cluster had taken back.
- Before cluster version 4, a retry was stored twice after a move and a restore, or a revival of the new shard. Now it takes a restore in the middle of the move.
- `weir revive` gave up a survivor that was down for a moment, damaged or whole. It now waits for such a broker, and then refuses unless `--gone` names it.
- One trouble advised a vouch and named no command, and another waited for a broker and named none.
- A shard that was revived on one survivor, after the catalog, could wait for the lost brokers when that survivor restarted.
- While one user flooded a coordinator, the second of two members that left another's group together got no answer.
- A librdkafka group that rebalanced between the deletion of its topic and its creation read nothing more of it, whichever member subscribed to it. So did one whose topic came back while its leader assigned.
- One key whose PUTs the bucket never answered stopped its shard's sealing.
- Brokers that had filled a shared disk in an outage of the bucket gave none of it back.
- A broker whose large PUTs alone failed, as behind a proxy with a size limit, kept its leads, and its shards filled their logs.
- `weir status --wait` held up a rolling restart for good if uploads timed out beside a leader that had nothing to upload, or at the only leader.
- If a limping broker's link lost its resets, producers waited out their own timeout, even once it was mended. A client with large answers on the way still can.
- A log that had shrunk could fail to start on a full disk.
- The local bucket could show an object that a power cut would then remove.
- Shards that were added while the bucket was down kept deleted names from being used again, and other brokers from being retired.
- The status advised no revival of a lost shard, if one of its first brokers had been retired before it started.
- A secret whose change had been abandoned kept its lock on the stored passwords.
- `weir add-shards` and `weir found` accepted more shards than the brokers could carry. They now refuse more than 512 replicas for each broker.
- A lead could swing every 7 s while a broker was down.
- One clock that was behind could make the status advise deleting good records, as dated far ahead.
- A leader of the catalog or of a shard that had just been cut off could say that its voters' disks are old copies.
- Beside one old disk, brokers that a shard had left could say that it had lost its majority.
- Two restarts in a row could make the status say that brokers have different buckets.
- No shard started if the last broker died as it joined.
- After a power cut just after a drain, shards waited for the retired broker.
- With the bucket down, `weir add-shards` took room from the logs that served.
- Until an upgrade was finished, a deleted user could change topics, users and ACLs, and delete groups, through a broker that lagged or was cut off.
- A deleted user, or an old password, could open the status page of a broker that lags behind the catalog or is retired.
- Hundreds of wide fetches of one login left its other wide consumers without records, and were cut off.
- What connections remember for KafkaJS, for racks and of deletions took memory without bound. It is now charged to the user.
- One user's backward commits could crowd out another's, whose KafkaJS consumer could then skip records after a seek.
- When over 4,096 members asked a former coordinator for offsets within ten seconds, an old librdkafka could stall until the next rebalance.
- DescribeLogDirs, and Metadata that creates a topic, took memory for each connection without bound. One user could take every fetch session.
- A small topic's expired records stayed in the bucket if another topic's retention was lengthened. A range's 64 to 512 largest topics that expire by date now share no object, which takes more PUTs.
- A trickle to 512 topics could hold back a busy shard's producers, and keep expired objects from being deleted as fast as they were made.
- Thousands of topics with different retentions took a PUT each in every range, and so filled the log.
- The catalogs of a cluster of some commits between two cluster versions diverged in an upgrade, and its bucket was not read. It is read now, and a rolling upgrade from those commits is refused, also if they name their build in the greeting.
- One cut link between two brokers could stop most groups' commits, or keep a lost replica from being rebuilt.
- While the broker with the lowest id was out of touch with the catalog, admin clients could change nothing.
- A shard whose brokers were all cut off from the catalog's leader alone filled its log.
- A librdkafka consumer could leave partitions unread while its coordinator was behind the catalog. An early cure for that could make it apply `auto.offset.reset`, and so skip records.
- A librdkafka consumer left partitions unread if it asked a former coordinator for their offsets on a new connection.
- If the coordinator changed just after a classic member had left, its partitions went unread for a whole session.
- One new topic ended every member of a large pattern group. A group without room for a new topic now keeps running, and `weir status` names it.
- KafkaJS with `rackId` read nothing for five minutes when its follower was cut off. It now reads from leaders.
- While others read a backlog in the log, a slow consumer with one busy partition got next to none of it. Its records are now read while it is away, and no fetch is held for them.
- While coordinators kept changing, a stuck member held up its group for good, as did a leader that joined again and never assigned.
- A lead swung every 6 s while one link lost large packets.
- A link that lost large packets could keep a shard from draining, or a lost replica from being rebuilt.
- Brokers that returned together at new addresses might never find each other.
- A connection between brokers that was stuck behind a proxy was never replaced.
- A follower whose disk stalled while its log was full could panic during a change of leader, or seal entries that had been replaced.
- After a stop whose last write was slow, a broker needed every other voter to start.
- On a full Btrfs a broker could not start, and afterwards needed every other voter. It now waits for space.
- A full `log.mark_dir` ended a broker of about 200 replicas, at every start.
- A disk that failed every read was repaired without rest, with thousands of warnings a second.
- After `log.capacity` was raised severalfold, or while the machine had no file to give, brokers exited. The log now stays within the limit on open files, and warns if that is too low.
- A first start on a full disk fixed tiny segments for good.
- A broker whose log is under 64 MiB could take it for empty, if its disk went away as it started.
- A passing lack of threads ended a broker.
- A standard error that nobody read froze a broker, past SIGTERM. Messages are now dropped instead.
- A leader whose disk could not be read kept its lead, and sealed nothing.
- Silent name servers stalled reads of records that were on the broker's own disk.
- On a file system without `fallocate`, such as ext3, a disk that others filled stalled the log.
- `weir dev` did not start after a power cut in its first half minute.
- A huge `seal.interval` aborted the broker. Durations beyond a billion years, a `cold.bandwidth` under 1KB, and hosts or racks of over 255 bytes are now refused.
- In a pattern, `(?i)\p{Ll}` matched capitals that it does not match on Kafka.
- KafkaJS's `admin.resetOffsets` and `admin.setOffsets` reported success for a move that was refused.
- KafkaJS's seek back was lost in silence if its connection broke just after its commit had arrived.
- `weir resume`, `drain`, `move`, `add-shards` and `upgrade finish` could report success on the word of a broker that had not joined, or was behind.
- Just after a revival that gave up records, a partition could report an end below one that had been read.
- The status could call an object missing from the bucket that retention or a trim had deleted.
- A user with Alter on the cluster could keep a super user from denying that to `User:*`.
- While the bucket was down, one user's changes to a topic could fill logs of a few MiB, and cause elections.
- The waiting changes of 32 users could keep a broker from recording what was archived, and from taking a super user's change.
- Of hundreds of wide fetches that waited under one login, a few were cut off.
- A deleted or denied user could go on writing and committing at a broker that lags behind the catalog, for as long as that had no leader.
- While the bucket was down, a user who may create topics could fill every log with a megabyte of requests. A shard's assignment now lists only what has changed.
- While the bucket was down, a user who may alter one topic could block every change, also its own deletion. Users now have shares, and revocations have room of their own.
- A broker whose `log.capacity` is below 256 MiB does without huge pages, which made its backlog take up to 50 MB more.
- A disk from when a cluster had one broker could ruin the others' logs, if it had run alone and was then rebooted. Such a disk now stops.
- A deleted user could go on using its connection to a broker that was out of touch with the catalog, and delete groups there.
- A follower with one shard and a small log could wait for ever for room for one large entry.
- A fetch that is under way when its topic is deleted passes over no records.
- While nothing is sealed, a lost replica is not rebuilt on a broker that has no room for it.
- A user who had been deleted could log in and change things through a broker that had just restarted, was retired, or had a stalled disk, or on a connection that was open through a revival.
- While the catalog was down, a broker that was behind was handed a shard, whose groups then stopped. It could also lose a commit.
- A broker that was out of touch told admin clients that a topic which exists does not.
- A single broker's old disk that heard neither another broker nor the bucket acknowledged records that were then lost. A single broker that cannot prove its disk current now waits for the bucket, or for `weir vouch`.
- A single broker that lost power just as another joined waited for that one without naming it.
- A single broker's old disk that ran alone could take in an empty broker, and then passed for the cluster. After a crash it also ignored a newer archive.
- A single broker's old disk, from when others had joined but did not yet vote, could run alone, and went on serving when they came back.
- A shard whose sealed history had come from an old disk's log went on taking records that it could never seal.
- If a single broker's cluster grew while the bucket was down, that broker's old disk could seal its own records in place of the others'. Such a cluster now grows only once the bucket has recorded that.
- So could that disk if its catalog was revived, or if a second broker had died as it joined or had been retired.
- So could it if a second voter had been chosen, and died before it was promoted. After a restart such a cluster also sealed nothing, and could not grow.
- So could the disk on which a larger cluster had been revived, if brokers with new ids joined it while the bucket was down.
- A broker that was stopped cleanly just as it was granted a seed lost its vote in that shard.
- A new shard's replica that was not granted its seed could vote after a crash in its rejoin. And a seed was written before the archive knew of its shard.
- A disk of another cluster was let in if its catalog's checkpoint was damaged, and could take the majority from healthy brokers.
- An empty broker could join a survivor from before a restore, and then turned the restored cluster away.
- A broker that says "old disk" now stays stopped after a restart, until it is wiped or vouched for. A sole broker's old disk from before its first restart catches up by itself again.
- A sole broker's old disk that had run alone could overwrite the others' logs, if their catalog had been revived meanwhile, or its own was damaged.
- A sole broker's old disk advised a revival before it had listened for the other brokers.
- A disk that was rolled back together with a `log.mark_dir` beside `data_dir` passed for current. A mark on a disk now counts only with its witness in `/dev/shm`.
  A broker that starts removes no witness of one that runs.
- After a start on old snapshots, putting the right disks back did not help.
- On a slow bucket, the status could say that a healthy cluster's disks are old copies.
- Two quick restarts of a broker could be called a duplicate broker id.
- A `log.mark_dir` inside `data_dir` was accepted, and a mark on a disk was believed after a reboot.
- A change to a topic, a user, an ACL or a drain could be made twice, or arrive late, and so undo a later one. A deletion could take the next topic of its name.
- A deletion that Java, franz-go or sarama sent again after a lost connection could take the next topic of its name, or a group's later commits. That is now refused, whatever the clocks say, whichever topics or shards were added meanwhile, and also after Java has closed its connection with the answer unread.
- A deletion or a shorter retention could undo a later change, if its broker was paused for under a second, however briefly. So could any other change that waited unread for over 20 ms, also with another request behind it.
- A change that lay at a stalled thread could undo a later one, if its client then sent more on that connection.
- On a short disk, a partition with many producers could stay down for good in the middle of its move.
- The planner's retirement of a broker could arrive late, and end a later drain before its replicas were copied.
- A deletion of a topic by name whose fate is unknown gets 7 and not 41, at which stock clients sent it again and could take the next topic.
- CreateTopics and CreatePartitions could be refused because of their own success, and concurrent APPENDs to a setting could be lost.
- `weir topic trim`, `acl delete`, `user set-password` and `move --cancel` could act on what was no longer so, and `weir group delete` could delete twice.
- A broker that was cut off from its peers kept its clients, which wrote and read nothing though another broker led. It now hangs up on them, unless it sees that the peers are down, and fails `/readyz`.
- A user with no ACL could hold a thread's memory with fetches that wait, and so stop other users' producers. Memory is now shared among users, and a deleted user's connections are closed within seconds.
- A user's decoded requests and unread fetches took memory for each connection, without bound. They are now charged to the user first.
- One user's requests about groups that do not exist could keep other users' groups from forming.
- One connection that took a little of many sealed partitions could stop every read of history on a broker.
- `weir restore` ended a cluster that started while it was at work, or after it had been interrupted.
- `weir found`, interrupted and run again with other flags, could make a cluster that never sealed. With `--if-unused` it failed if it lost a race.
- After a revival and then a restore, two damaged checkpoints cost the catalog its majority.
- A second restore said that nothing was lost up to a time after the first one's loss.
- A restore from a replicated bucket gave nothing if one recent object had not arrived. `weir restore --skip-missing` goes on without it.
  It uses no offset again if that object told of a revival or a resumption, and does not take a deleted object for a late one.
  Nor does it leave readers stuck at a topic whose deletion it gives up, or at a late object of records with old dates.
  Nor at a late object that only the newest snapshot names.
  It uses no offset again after a revival of which only a snapshot has arrived, or nothing at all. Its hole is at least eight times 2³².
  It heeds a deletion that only the newest snapshot shows, refuses an object of another cluster, and does not use up the leader epochs after an earlier restore.
  It skips the offsets of revivals that look like that restore, and refuses another cluster's snapshot that is the newest but one.
- A shard on a short disk refused records for a while after a partition with many producers had arrived.
- The balancer chose a partition again and again whose move was called off.
- With a short `balance.after`, leads followed every burst of traffic.
- For as long as a broker was down, every burst moved leads or partitions. That now ends after five minutes.
- A revival could drop a revived catalog's first changes, if a survivor of the old one had written to the archive meanwhile.
- A catalog whose checkpoint was damaged on every disk, or whose survivor was lost just after a revival, could not be revived. It now goes on from the archive, unless the shards' logs show that to be an old copy.
- A cluster that was founded with one or two brokers never got three replicas, and said that all was well.
- An old disk from a time when its log had one voter led alone, and took the shard from healthy brokers.
- Disks that were all put back to a backup gave out offsets again that the bucket held.
- One broker's wrong clock could delete all history, or have new records expire at once. Retention now goes by most brokers' clocks, and the status names a clock that is far off.
- An idle group's offset was dropped once the log start had passed it, and its consumers could then skip all that was kept. Offsets now stay until they are deleted, or for `groups.retention`, and `weir status` shows the room that they take.
- After a restore or a revival, a group that had read everything could lose its offset, and skip new records.
- `weir topic trim`, `group advance`, `consume` and `verify` ignored the zone of a time with a fraction of a second.
- A catalog leader that woke from a pause could delete records by a retention that had since been lengthened.
- `weir add-shards` or a repair could take room from existing groups, whose consumers then could not join.
- Produce accepted some oddly encoded batches, such as gzip in two members or a header name that is not UTF-8, at which consumers stopped or skipped records.
- A batch that is refused for a missing key or a bad time names the records at fault.
- ListOffsets gave an old record the present leader's epoch, so a librdkafka group that was set to it stopped committing.
- `weir consume --group` skipped the start of a topic that was deleted and created again, and committed past it.
- `weir group list` could leave out a shard's groups while its leader changed.
- `weir produce` could not write small lines to a topic with a low `max.message.bytes`.
- Some valid patterns, such as `[\w-.]`, were refused, and a few matched other topics than on Kafka.
- An idempotent KafkaJS producer lost acknowledged records, and stored others twice.
- With sends that overlap at a change of leader, KafkaJS lost a record that was like the one before, or ran out of retries. For 70 minutes after such an overlap, its retries are stored.
- An idempotent KafkaJS producer that ran through `weir upgrade finish` could be refused for good.
- A partition with over 8,192 producers could not be moved. It now takes along all that its shard remembers, up to 45,000.
- With thousands of new pairs of producer and partition a second, a retry after one lost answer was stored twice. Evicted producers are now kept for their retries, within `memory`.
- With a full log and a slow link, or with copies from connections that it had abandoned, an idempotent librdkafka producer reported records as delivered that were not stored.
- Another user's batch under a producer's id made that producer's acknowledged records vanish.
- Idempotent sarama producers failed sends after a restore or a rolling restart.
- Under `LogAppendTime`, the answer to a retry had the retry's time.
- A retry was stored twice if its partition had moved just before a restore or a revival.
- Chosen producer ids stalled every replica of a shard, and slowed its restarts.
- For a shard without a leader, `unsealed_bytes` and `unsealed_ms` in the status are `null` and no longer 0. Use the new `weir` command with new brokers.
- While others replay, a consumer with a busy partition still gets on in its sealed ones.
- A bucket that is throttled by bandwidth is used at the rate that it allows.
- A small PUT that gets no answer is sent again after 30 s, and the status says when sealing is overdue.
- A backlog of unsealed ranges keeps its checkpoints within `memory`.
- A running broker that alone loses its way to the bucket gives up its leads.
- A shard could change its leader for no reason as the archive caught up after an outage of the bucket.
- After a move to a copy of the bucket, a broker that still has the old one seals nothing there.
- A rolling restart stops at a broker that cannot reach the bucket, while others can.
- Replicas that a revival had given up, and a cluster that a restore had ended, went on acknowledging records after they could know it.
- A revival that was called off could still take effect and drop what had been acknowledged since, or end the catalog for good.
- A crash during `weir revive --catalog` could delete the last copy of the catalog.
- A catalog that was revived just after its survivor had been paused could stay on that one broker for good.
- A shard's survivor dropped its log before its revival was archived, and maintenance could delete by a catalog that a revival had replaced.
- A partition that a shard gave back to a revived catalog could lose its records.
- A machine of one restore could join another restore of the same archive, and ruin it.
- A shard's revival waits for the election of replicas that have just returned, and no longer drops what they alone have.
- A broker whose log files were deleted went on acknowledging records into them. It now puts them back, waits if they cannot be read or have no room, and ends if their folder is gone.
- Reads that failed for a few seconds could make a broker overwrite good records with zeros.
- After some repairs, a start reported damage to entries that were whole.

## Cluster version 3

### Added

- Several listeners, each with its own advertised address, certificate and logins.
- The cluster's secret can be changed by rolling restarts, and passwords survive.
- `weir topic`, `group`, `user`, `acl`, `produce` and `consume`, and shell completions.
- `weir verify` can check the index alone, a sample, a topic or a span of time. It uses every core, and can go on where it was stopped.
- `weir found` can be run again. The deployment on Kubernetes relies on that, and on `/readyz?cluster`.
- `weir status --wait` has a `--timeout`. Long commands report their progress without a terminal too, and an unknown `WEIR_*` variable draws a warning.
- [KIP-848's consumer groups](../../docs/groups.md): `group.protocol=consumer`, and the setting `groups.session_timeout`.
- [The status page](../../docs/monitoring.md) has a search, and a view for each topic, partition, group, broker and shard, and for the bucket. What many shards share is said once.
- Metrics for each API and topic, connections, failed logins, denials, fetch and bucket latency, and certificates' expiry. More alerts, and a Grafana dashboard.
- A stop seals what the broker's shards hold first, for up to 5 s, and a replica that is behind skips what is sealed. A restart is several times quicker.

### Fixed

- A stand-in whose link was full could not hand its leads back, so it stayed full.
- A dead member could hold up its consumer group for as long as the coordinator kept changing.
- A restarted broker could install snapshots for minutes behind a stand-in with a full link.
- A machine that was merely weak kept losing its lead, and a real fault then waited for up to 30 s.
- A new leader uploaded what it inherited in a burst, and the old one went on uploading too.
- A start read every segment that the log had ever needed.
- In a large replay, the groups that began last could be starved.
- Memory that a backlog or a replay had taken was not all given back.
- `weir_produced_bytes_total` and `weir_fetched_bytes_total` counted differently. Both now count batches as clients see them.
- A small load woke every client thread, and all the sockets to peers shared one thread.
- `tuning.entry_pace` lasted up to 2 ms longer than it was set to.
- A bucket that was down got hundreds of requests a second, and more the longer it lasted.
- `weir bench` refused the certificate that the guide makes.
- A `weir found` that was interrupted could leave a bucket that no cluster could use.
- `fetch.min.bytes` was ignored once a fetch's first record was sealed.
- A second process with a broker's id could put out a healthy one that had only just begun to serve.
- A majority that started with the same empty or outdated bucket could confirm each other, and seal there for 30 s.
- Brokers that all had the wrong bucket took records, and `/readyz` let a rolling restart give it to all of them.
- A voter could download the catalog again and again without catching up.
- A restart could prefer a damaged entry to its repair, if the write of the repair was damaged elsewhere.
- After a revival of the catalog, a broker with a damaged checkpoint of it dropped its whole copy instead of repairing it.
- A repair could be written, again and again, into a segment whose file was gone.
- A broker that came back at once on an empty disk was shown in sync for up to a second.
- A broker that restarted while the catalog had no leader could call an existing topic unknown.
- A leader whose first entry never committed did not step down.
- A partition that was added again after a revival could have a lower leader epoch, so that clients ignored its leader.
- A reader that was sent to a follower could wait seconds for that follower's disk.
- Large groups held up acknowledgements at a cut, at a change of leader, and when a topic was deleted.
- Share groups, quotas, reassignments, leader elections and old message formats ended in `EOF` or silence for some clients. Each now gets an error that names it.

## Cluster version 2

### Added

- Compression of the log, of replication and of the bucket.
- Consumers that set `client.rack` read from the replica in their zone.
- A broker that limps loses its leads, and the status names it.
- Shards spread over several threads.
- Kafka's topic settings, and `cleanup.policy=compact` that keeps every record. MirrorMaker 2, Connect and Streams work on their defaults.
- One setting, `memory`, bounds a broker's memory.

## Cluster version 1

### Added

- Rolling upgrades, which can be rolled back until `weir upgrade finish`.
- `weir revive` goes on from a survivor, for the catalog as for a shard. Commands that give up data have `--dry-run`, and need a flag that names the loss.
- The logs are scrubbed, and damage is repaired from any good copy.
- A broker that was stopped cleanly needs only a majority to come back.

### Changed

- Brokers always use TLS between them when there is a secret. The admin port then wants a login.
- Quotas follow the disk's real free space.
- Groups with neither members nor offsets go.

### Fixed

- A disk or a process that had been replaced could return and vote, which lost acknowledged records.
- A broker with the wrong bucket could seal history that no other could read.
- An idempotent producer could get a duplicate or a gap at a change of leader.
- One client could stall a broker's acknowledgements, or exhaust its memory.

### Removed

- The formats from before commit 8f07005. [Such a cluster must be copied](../../docs/upgrades.md).

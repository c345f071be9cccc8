# The journal

Why Weir is as it is. Each entry gives a problem, the options with their numbers, and what went wrong. It says which
options were measured and which only reasoned about. Entries tell what was true when they were written;
[ARCHITECTURE.md](../ARCHITECTURE.md) tells what is true now.

## The shape

- [The job and the target](job-and-target.md): the load, the number that matters, and what Kafka made of it.
- [One node on one thread](a-broker-as-a-state-machine.md): one state machine, the leader's tail, confirmed reads, seeds and briefs.
- [A state machine for each shard](a-state-machine-for-each-shard.md): what leaned on the one thread, credit for the log's space, and fetches that span shards.
- [Threads for shards](threads-for-shards.md): sockets on a pool against shards that move when their thread is full; prefetching; why slabs stay.
- [A core that links no I/O](a-core-that-links-no-io.md): splitting the index and the catalog, the state that the node shared with its jobs, and seals that outran the archive.

## Replication and the disk

- [The Raft library](raft-library.md): why raft-rs, and how little of it is used.
- [The parts of a replica](the-parts-of-a-replica.md): one struct became three layers, and how that was shown to change nothing.
- [Rejoining](rejoining.md): how an old or empty disk earns its vote again.
- [Fencing a replaced disk](fencing-a-replaced-disk.md): disk ids that spread with every message, and two live processes with one id.
- [A clean reboot](a-clean-reboot.md): a proof in the bucket that only one copy of a disk can claim; marks left behind; five voters.
- [Catching up without holding up](catching-up.md): how a laggard was sent its log ten times over, and bad disks timed.
- [A broker that limps](limping-brokers.md): peers judge a slow leader and replace it, without a storm under overload; how clients hear of it.
- [One log per broker](one-log-per-broker.md): one fsync for all replicas.
- [Recovery that does not feed on itself](recovery-that-does-not-feed-on-itself.md): restarts and backlogs that never ended on a disk of limited bandwidth, and one setting for memory.
- [Reading the log behind its writes](reading-behind-the-writes.md): four limits on the reads in flight, and the shared log against one for each replica.
- [A manifest in every write](a-manifest-in-every-write.md): recovery that replays nothing.
- [Repairing damage](repairing-damage.md): two flipped bits stopped a shard for good; entries are now put back one by one, and the logs are scrubbed.

## Speed

- [The baseline](baseline.md): the untuned version beside Kafka, and how little tuning added.
- [Trade-offs](trade-offs.md): a log for each shard, buffered writes, reading ranges back, and the size of a range.
- [Making a small produce cheap](the-produce-path.md): naps, bundles and stripped headers, and why threads are not tied to processors.
- [Compressing the log](compressing-the-log.md): zstd against LZ4 and nothing, on full links, full disks and neither.
- [Threads for clients](threads-for-clients.md): against work stealing, io_uring and priorities.
- [Counting wake-ups](wake-ups.md): what wakes each thread, the one kind that was waste, and the guess that a consumer keeps up.
- [First touches](first-touches.md): page faults and new segments on the way to an acknowledgement, and what else the disk cost.
- [Producers with keys](producers-with-keys.md): 1.2 million live producers against a bound of 100,000, and a checkpoint that is encoded late.
- [Rolling restarts at full peak](rolling-restarts.md): three causes of a five-second gap.
- [Staying calm when every disk is slow](overload.md): how a slow disk became a storm of elections, and what stops that.

## The bucket

- [Big ranges](big-ranges.md): write once, and never compact.
- [Seeking into history](seeking-into-history.md): why a replay began late with big ranges.
- [Pacing uploads](pacing-uploads.md): a range leaves as slowly as it came, and what else a real network put in the tail.
- [The object format](object-format.md): checksums live in the index.
- [Packing extents](packing-extents.md): a fifth of the bytes, and the same ones back.
- [Who shares an object](sharing-objects.md): a deleted topic that never left, and what it costs to let it.
- [The tiered index](tiered-index.md): billions of extents, three reads away.
- [Cold reads](cold-reads.md): 200 readers in 1 GiB.
- [Searches by time in a crowd](concurrent-searches-by-time.md): why nearly all of 200 groups got an error, and a line that costs less the longer it is.
- [Replays in a crowd](replays-in-a-crowd.md): five ways in which groups starved or downloaded in vain, and eviction by Belady's rule.
- [The archive](archive.md): the catalog's log in the bucket, and how to prune it.
- [Deletion by proof](deletion-by-proof.md): only what an archived catalog shows to be dead.
- [Exact retention](exact-retention.md): one extent read for each start, within a ration.
- [Timestamps from the future](timestamps-from-the-future.md): one wrong clock stopped deletion.
- [Restore](restore.md): skipping what the archive never heard of.
- [Going on from a survivor](going-on-from-a-survivor.md): reviving the catalog and a shard without losing what is left, and advice that the simulator follows.
- [Restoring over a running cluster](restoring-over-a-running-cluster.md): a roll call through the bucket, and what time a shard came back to.
- [A broker with the wrong bucket](a-broker-with-the-wrong-bucket.md): why reading the bucket cannot tell a copy from the original.
- [Sealing under a throttle](sealing-under-a-throttle.md): a backlog that grew with requests to spare.
- [Searching petabytes for orphans](searching-for-orphans.md): sixteen listings, merged.

## Clients

- [The wire](the-kafka-protocol.md): what pipelines, what is written by hand, and who pays for memory.
- [Reading from followers](reading-from-followers.md): a read index in one round trip, a tail only for what is read, and how four clients leave a follower.
- [Where a follower's readers lose their time](where-a-followers-readers-lose-time.md): verdicts, the wait before asking the leader, two cures that gained nothing, and the targets.
- [Readers that come to a cold follower](readers-that-come-to-a-cold-follower.md): why a zone fell 6 s behind, and serving new readers from the recent entries.
- [Groups](groups.md): what goes through the log.
- [Commits beyond the end](commits-beyond-the-end.md): asking another shard's leader, cheaply, and never refusing a true offset.
- [KafkaJS seeks by committing](kafkajs-seeks.md): how to turn a silent skip into an error, and stop nobody else.
- [KIP-848's consumer groups](consumer-group-protocol.md): one member to an entry, targets that are not stored, and where assignors and patterns run.
- [Expiring groups](expiring-groups.md): what may go unasked, a clock in the log, and room for each user.
- [Groups on added shards](groups-on-added-shards.md): new groups spread, and none moves.
- [What a group's request may cost](costly-group-requests.md): bounds, and turns for the requests that walk a group.
- [Namesakes](recreated-topics.md): how a topic that was created again got the old one's offsets, and kept them; and why a deleted topic's name is held back.
- [Gaps after a refusal](gaps-after-a-refusal.md): how Kafka's own error code made duplicates.
- [Retries across leaders](retries-across-leaders.md): why Java stalled or wrote duplicates after a failover.
- [Forgotten producers](forgotten-producers.md): where an unknown producer may begin, and whom to evict.
- [Compacted topics that never compact](compacted-topics-that-never-compact.md): what MirrorMaker, Connect and Streams needed.
- [Stock clients](stock-clients.md): what nine of them turned up.

## Running it

- [Room to drain](reserving-log-space.md): five ways in which a log could stay full.
- [A disk that fills](a-disk-that-fills.md): free space is no promise, so the log writes only into what it owns.
- [Draining without a commit](draining-without-a-commit.md): emptying a log whose majority needs a voter that has no room.
- [Copying a large catalog](copying-a-large-catalog.md): gigabytes in parts, beside the acknowledgements.
- [Placement](placement.md): repair, joining, draining and even load.
- [Spreading a lost broker's load](spreading-a-lost-brokers-load.md): more shards and wider placement, against moving partitions.
- [Moving partitions](moving-partitions.md): seal first, then hand over.
- [Scale](scale.md): floods, a thousand consumers, ninety brokers, and the limits at ten times Quillmark.
- [The read side](the-read-side.md): fetches on a beat, and what a replay spent its time on.
- [Fair turns](admission-control.md): a turnstile for floods, twice the load that brokers can take, and the first minute's balance.
- [What nobody counted](unauthenticated-clients-and-abandoned-fetches.md): strangers, fetches whose clients had gone, and a vouch for the wrong disk.
- [What a client can cost](what-a-client-can-cost.md): batches that inflate, long lists, and which thread pays for them.
- [The peer port, the admin port and open files](ports.md): a handshake that could be relayed, a login for a browser, and who leaves a full broker.
- [Security](security.md): one secret, and a login before the request loop.
- [Changing the cluster's secret](changing-the-secret.md): two rolling restarts, and passwords that are encrypted under both secrets meanwhile.
- [Tagged formats](tagged-formats.md): why `.proto` files, and what they cost.
- [The cluster version](the-cluster-version.md): it spreads with every message, as a term does.
- [The command line](the-command-line.md): Kafka's protocol, which client, and where it differs from rpk.
- [Founding twice](founding-twice.md): a note on the disk, an emptied broker 0, and a StatefulSet.
- [Verifying petabytes](verifying-petabytes.md): listings in place of reads, pieces for workers, and progress that survives folds.
- [Observability](observability.md): latency and lag, without slowing the node.
- [Counting what clients do](metrics-for-apis-and-topics.md): metrics for each API and topic, in memory that each thread keeps to itself.
- [The status page](the-status-page.md): searching one shared survey, saying a trouble once, and what looking at it found.

## Testing and measuring

- [Model checking](model-checking.md): three ways to lose a commit while promoting a learner.
- [The simulator](simulator.md): whole clusters from a seed, and the bugs that they found.
- [Faults that do not end](faults-that-do-not-end.md): demanding progress of the majority, and what "ready" means.
- [Planted bugs](planted-bugs.md): 25 of them, what caught each, and what a look at the checks turned up.
- [Testing the fsync](testing-the-fsync.md): a preloaded volatile disk, assertions, and logs that explain an election.
- [Mutation testing](mutation-testing.md): 4,358 mutants, the guards that no test would have missed, and why the rest may live.
- [Fuzzing](fuzzing.md): ten decoders, and what broke them.
- [Real-process tests](real-process-tests.md): what the binary showed that no crate had.
- [The independent check](chaos.md): real clients, real faults, and the duplicates they found.
- [The load generator](load-generator.md): two million checked records a second.
- [The local bucket](local-bucket.md): fast, and polite to the logs.
- [Wandering threads](wandering-threads.md): why the disk delays threads that never touch it.

## Old words for Raft and the disk

The earlier entries use words that the code has since dropped for those of Raft, etcd and Kafka.

| then | now |
|---|---|
| canvass | vote request |
| choice | vote response |
| trial ballot | pre-vote |
| loyalty | leader stickiness |
| to stand | to campaign; the message is TimeoutNow |
| hand-over of a lead | leadership transfer |
| heir | transferee |
| confirmation | ReadIndex |
| install | InstallSnapshot |
| parcel | snapshot |
| a follower's window | inflights |
| the library | raft-rs |
| `Local` | `RaftCore` |
| life | boot, boot id |
| petition | membership query |
| ruling | `NotAVoter` |
| ask | recovery request |
| testimony | recovery response |
| census | recovery responses |
| strand | stream |
| stretch | live range |
| atlas | segment map |
| landmark | sparse index entry |
| head | replica metadata |

## Old words for shards, the server and the bucket

Older entries use words that Weir has since given up for Kafka's or plainer ones. Names in settings, metrics and the bucket's keys
did not change, so `tuning.client_nap`, `tuning.chore_interval`, `weir_ack_intake_seconds` and `archive/slots/` remain.

| then | now |
|---|---|
| announcement | broker heartbeat |
| asker | reply slot |
| beat | fetch tick |
| brief | shard assignment |
| chore | maintenance task; in the node, housekeeping |
| departure | move stage |
| desk | node client |
| directory | peer table |
| figures, meters | metrics |
| forgetting | producer eviction |
| haul | coalesced GET |
| horizon | topic id fence |
| host | shard replica |
| hosting | replica manager |
| intake | proposal queue |
| keeper | maintenance |
| lead | shard leader |
| namesake | recreated topic |
| nap | poll coalescing |
| passage | move role |
| rider | prefetched extent |
| roster | group metadata |
| seat | connection slot |
| slot | archive segment |
| stranger | unauthenticated client |
| tenure | placement epoch |
| turnstile | admission control |
| verdict | append outcome |

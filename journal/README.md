# The journal

Why Weir is as it is. Each entry gives a problem, the options with their numbers, and what went wrong. It says which
options were measured and which only reasoned about. Entries tell what was true when they were written;
[ARCHITECTURE.md](../ARCHITECTURE.md) tells what is true now, and [the known issues](../docs/known-issues.md) which bugs are open. Older entries use [words that Weir has since dropped](#old-words-for-raft-and-the-disk).

The key decisions come first, and the others follow by subject. The entries on single bugs are in [bugs/](bugs/README.md).

## The key decisions

- [The workload and the latency target](job-and-target.md).
- [The first design: a broker as one state machine on one thread](a-broker-as-a-state-machine.md). The leader's tail, confirmed reads, seeds and shard assignments.
- [A state machine for each shard](a-state-machine-for-each-shard.md). What leaned on the one thread, credit for the log's space, and fetches that span shards.
- [Choosing raft-rs, and how little of it is used](raft-library.md).
- [Rejoining Raft with an old or empty disk](rejoining.md).
- [One log on disk for all of a broker's replicas](one-log-per-broker.md). One fsync for all replicas.
- [Trade-offs in storage, built both ways](storage-trade-offs.md). A log for each shard, buffered writes, reading ranges back, and the size of a range.
- [Uploading large ranges, so that nothing needs compacting](big-ranges.md).
- [The tiered index, and deleting from under it](tiered-index.md). Billions of extents, three reads away.
- [Archiving the catalog's log in the bucket, and pruning it safely](archive.md).
- [Deleting only what the archived catalog proves dead](deletion-by-proof.md).
- [Reading from the bucket in bounded memory](cold-reads.md). 200 readers in 1 GiB.
- [Restoring from the bucket without reusing an offset](restore.md). Skipping what the archive never heard of.
- [Rewriting history by topic](rewriting-history-by-topic.md). Objects that are named before they are read, what they cost, and the way back for a copy that lags.
- [Compacting a tiered partition: a prefix with revisions](compacted-prefixes.md). No leases, one rule for deletion, and what it meets.
- [One table of producers, from which rows leave only by age](one-table-of-producers.md). It replaced eviction.
- [Transactions on shared logs](transactions.md). Fencing without a table, markers as batches, aborts in the index, and offsets after a restore.
- [A name never reuses an offset](a-name-never-reuses-an-offset.md). One rule in place of the guards around recreated topics.
- [Reading from followers, without a stale high watermark](reading-from-followers.md). A read index in one round trip, a tail only for what is read, and how four clients leave a follower.
- [Producing in one's own zone](producing-in-ones-own-zone.md). A follower stands in for its leader, and each byte crosses twice.
- [Gathering leads on few brokers](gathering-leads.md). Hosts that give their shards back under pressure, against gathering replicas or partitions.
- [A release that is built by the compiler's profile](a-guided-release.md). Recorded at each release, against one that is checked in.
- [Detecting and replacing a leader that is slow but alive](limping-brokers.md). Peers judge a slow leader and replace it, without a storm under overload; how clients hear of it.
- [A fixed bound on commits](a-fixed-bound-on-commits.md). The shard's adaptive window is deleted, and a light client changes nothing for the others.
- [Fair shares](fair-shares.md). Light users go first, and the heavy get a window that follows the time to commit.
- [Copying another cluster at its own offsets](linking.md). Batches that span their gaps, and a link without state.
- [The cluster version](the-cluster-version.md). It spreads with every message, as a term does.
- [Where the time goes in the main job, on separate machines](where-the-time-goes.md). The table of phases beside the hardware's limits, what breaks first, and 9 brokers against 27.
- [The simulator, and what it found](simulator.md). Whole clusters from a seed, and the bugs that they found.
- [Model checking of rejoining and sealing, and a review of the safety core](model-checking.md). Three ways to lose a commit while promoting a learner.
- [Checking the promises from outside, with real clients and faults](chaos.md).

## The shape

- [Packages, a chart, and where the front runs](packages-and-the-front.md).
- [Figures of earlier versions](figures-of-earlier-versions.md).
- [The fleet, and larger clusters](the-fleet-and-larger-clusters.md). Runs on separate machines, a long run, and bad neighbours.
- [The arithmetic of size and cost](sizing-and-cost.md).
- [Libraries with advisories](libraries-with-advisories.md).
- [Spreading a broker's shards over several threads](threads-for-shards.md). Sockets on a pool against shards that move when their thread is full; prefetching; why slabs stay.
- [Keeping I/O libraries out of the core's crates](a-core-that-links-no-io.md). Splitting the index and the catalog, the state that the node shared with its jobs, and seals that outran the archive.
- [Folders, one policy for a fetch, and which invariants are asserted](the-shape-of-the-code.md).

## Replication and the disk

- [Splitting the Raft replica into three layers](the-parts-of-a-replica.md).
- [Fencing a replaced disk](fencing-a-replaced-disk.md). Disk ids that spread with every message, and two live processes with one id.
- [Proving after a clean reboot that a disk is current](a-clean-reboot.md). A proof in the bucket that only one copy of a disk can claim; marks left behind; five voters.
- [A single broker, or three voters](a-single-broker-or-three-voters.md). Why three voters alone do not stop a fork, and growth as a new generation on the same logs.
- [Catching up a follower without delaying acknowledgements](catching-up.md). How a laggard was sent its log ten times over, and bad disks timed.
- [Judging a slow broker by the harm that it does](judging-by-harm.md). A weak machine is not a limping one; what a change of leader cost; every fault's figures.
- [Handing a lead back over a full link](handing-back-over-a-full-link.md). A transfer waits while entries are still being committed.
- [Restarts and backlogs on a disk of limited bandwidth](recovery-that-does-not-feed-on-itself.md). Why they never ended, and one setting for memory.
- [Keeping the log short for a replica that must catch up](keeping-the-log-short.md). A laggard that chased snapshots behind a full link; sealing what it missed, and what a start reads.
- [Long runs that failed](long-runs-that-failed.md). A storm of verdicts, a restart that took minutes, and memory that stayed.
- [Limiting reads of the log so that writes stay fast](reading-behind-the-writes.md). Four limits on the reads in flight, and the shared log against one for each replica.
- [Recovering the log from a manifest in every write](a-manifest-in-every-write.md). Recovery that replays nothing.
- [Repairing damaged log entries from peers](repairing-damage.md). Two flipped bits stopped a shard for good; entries are now put back one by one, and the logs are scrubbed.

## Speed

- [The first version's performance, before any tuning](baseline.md). Beside Kafka, and how little tuning added.
- [A produce that stays in the processor's cache](a-produce-that-stays-in-the-cache.md). Misses and not instructions; phases, threads and naps that lost.
- [Making a small produce cheap](the-produce-path.md). Naps, bundles and stripped headers, and why threads are not tied to processors.
- [Compressing the log: zstd against LZ4 and nothing](compressing-the-log.md). On full links, full disks and neither.
- [Storing small compressed batches plain](small-compressed-batches.md). What a producer's zstd costs, and how the growth is bounded.
- [Threads for clients: dedicated, or a shared work-stealing runtime](threads-for-clients.md). Against work stealing, io_uring and priorities.
- [Counting a broker's wake-ups](wake-ups.md). What wakes each thread, the one kind that was waste, and the guess that a consumer keeps up.
- [Making a Raft entry cheap](writing-without-a-hand-off.md). One tick for all shards, a shard thread that writes quick disks itself, one checksum for each byte, and spreading on queueing.
- [Where an acknowledgement waits inside a broker](where-an-acknowledgement-waits.md). A timer that rounded up, and outboxes that left late; bundles, tried again.
- [Using only as many client threads as the load needs](client-threads-in-use.md). Connections that move between requests.
- [Filling one write of the log while another is made](overlapping-log-writes.md). What `bulk` fills once the peers' sockets can move.
- [Several writes of the log in flight](writes-in-flight.md). Why they were removed again, and what the tail on a real disk is not.
- [Writing large entries from where they lie](writing-entries-in-place.md). Zeros before a frame, in place of a copy.
- [Latency from page faults and new log segments](page-faults-and-new-segments.md).
- [The state of producers that write to every partition](producers-with-keys.md). 1.2 million live producers against a bound of 100,000, and a checkpoint that is encoded late.
- [A million partitions and users, and large groups](large-counts.md).
- [Heartbeats among a hundred brokers](heartbeats-among-a-hundred.md).
- [Rolling restarts at full peak](rolling-restarts.md). Three causes of a five-second gap.
- [Preventing storms of elections when every disk is slow](overload.md).

## The bucket

- [Sparing what Kafka's active segment would](sparing-the-active-segment.md). Why compaction waits for `segment.ms` or `segment.bytes`.
- [Retention for records with no usable date](records-with-no-usable-date.md).
- [Seeking into history, with big ranges](seeking-into-history.md). Why a replay began late with big ranges.
- [Pacing uploads, and other causes of tail latency on separate machines](pacing-uploads.md). A range leaves as slowly as it came, and what else a real network put in the tail.
- [The format of objects, with checksums in the index](object-format.md).
- [Packing extents: a fifth of the bytes in the bucket](packing-extents.md).
- [Fewer PUTs with a small log](fewer-puts.md). A miss: larger ranges and narrower topics both spend slack.
- [Which topics share an object in the bucket](sharing-objects.md). A deleted topic that never left, and what it costs to let it.
- [Serving many searches by time at once](concurrent-searches-by-time.md). Why nearly all of 200 groups got an error, and a line that costs less the longer it is.
- [Many groups replaying history at once: eviction, fairness and a window for GETs](replays-in-a-crowd.md). Five ways in which groups starved or downloaded in vain, and eviction by Belady's rule.
- [Replaying a quiet partition, and taking turns at the index](replaying-a-quiet-partition.md). Three limits that hid each other; why small extents are not rewritten.
- [Replay at a company's size: more GETs, wider windows and cheaper bytes](replay-at-a-companys-size.md). The cost was walking headers, and not copies.
- [A window for downloads](a-window-for-downloads.md). Bounding what GETs have on the incoming link, without counting the bucket's latency.
- [Replay beside the main job](replay-beside-the-main-job.md). The cost was in spreading the leads.
- [Retention that is exact to the record](exact-retention.md). One extent read for each start, within a ration.
- [Timestamps from the future: one wrong clock stopped deletion](timestamps-from-the-future.md).
- [Reviving a shard or the catalog from a surviving replica](going-on-from-a-survivor.md). With advice in the status, which the simulator follows.
- [Refusing to restore over a running cluster](restoring-over-a-running-cluster.md). A roll call through the bucket, and what time a shard came back to.
- [Eras](eras.md). Why the operator numbers each restore from a copy, and why there are fifteen.
- [The moment of a restore from a copy](the-moment-of-a-restore.md). Which checkpoints, trims and commits it goes by, and what it asks the operator.
- [The backup window](the-backup-window.md). One wait before every deletion, and where it is kept.
- [Detecting a broker that has the wrong bucket](a-broker-with-the-wrong-bucket.md). Why reading the bucket cannot tell a copy from the original.
- [Believing only what an answer of the bucket proves](what-an-answer-proves.md). A redirect that lost records, hedged PUTs, and SlowDown on reads.
- [One uploader for leaders, drains and revivals](one-uploader.md).
- [Draining a backlog into a throttled bucket](sealing-under-a-throttle.md). A backlog that grew with requests to spare.
- [Sealing 1 GB/s on 2,500 topics over a slow bucket](sealing-a-whole-company.md). Shared objects, ranges in flight, overlapped looks, and a gap that stays too long.
- [Taking turns behind a narrow bucket](taking-turns-behind-a-narrow-bucket.md). Four causes of that gap, each of which hid the next.
- [Searching petabytes for orphaned objects](searching-for-orphans.md). Sixteen listings, merged.

## Clients

- [What to answer when a fetch's records are not ready](a-fetch-whose-records-are-not-ready.md).
- [Answers that differed from Kafka's](answers-held-against-kafka.md). Text that is not UTF-8, the end of an epoch, and lag over a hole.
- [Serving Kafka's protocol: pipelining, decoding by hand, and memory](the-kafka-protocol.md).
- [Where a follower's readers lose their time](where-a-followers-readers-lose-time.md). Verdicts, the wait before asking the leader, two cures that gained nothing, and the targets.
- [Readers that come to a follower which has not kept their records](readers-that-come-to-a-cold-follower.md). Why a zone fell 6 s behind, and serving new readers from the recent entries.
- [Consumer groups: what goes through the log](groups.md).
- [Refusing offset commits beyond a partition's end](commits-beyond-the-end.md). Asking another shard's leader, cheaply, and never refusing a true offset.
- [KafkaJS seeks by committing](kafkajs-seeks.md). How to turn a silent skip into an error, and stop nobody else.
- [A rewind in one step](a-rewind-in-one-step.md). How a group goes back on purpose, and which rules assumed that it never does.
- [KIP-848's consumer groups](consumer-group-protocol.md). One member to an entry, targets that are not stored, and where assignors and patterns run.
- [Ending a dead member's session while coordinators keep changing](sessions-across-coordinators.md). Why a group read nothing for ten minutes, and a roll call.
- [Expiring idle consumer groups, and a share of room for each user](expiring-groups.md).
- [Placing consumer groups on shards that are added](groups-on-added-shards.md). New groups spread, and none moves.
- [Bounding what a consumer group's request can cost](costly-group-requests.md). Bounds, and turns for the requests that walk a group.
- [Keeping a recreated topic apart from the deleted one](recreated-topics.md). How it got the old one's offsets, and why a deleted topic's name is held back.
- [Duplicates from an out-of-order error after a refused batch](gaps-after-a-refusal.md).
- [Retries across leaders: why five remembered batches are not enough for Java](retries-across-leaders.md).
- [Evicting idempotent producers, and letting them begin again](forgotten-producers.md).
- [Shorter waits on busy brokers](shorter-waits-on-busy-brokers.md). A pace of 1.5 ms, more client threads, and a spare thread and a prompt read for light users.
- [Nine shards for the price of three](nine-shards-for-three.md). Where the two differ, and the writes and wake-ups that shards now share.
- [What a byte costs, with leads gathered](the-cost-of-a-byte.md). A guided build, a log that is compressed only where that pays, and the cliff at a second shard thread.
- [One beat for requests and entries](one-beat-for-requests-and-entries.md). Client threads read their sockets on the tick, and a busy broker slows its pace.
- [The produce path on a full machine](the-produce-path-on-a-full-machine.md). A generator that stays late, where threads wait, and the trials of the beat.
- [What the rows of keyed producers cost](the-cost-of-a-row.md). Fewer allocations on the way to a row, and why a pipeline of prefetches lost.
- [Where a light batch waits beside a flood](where-a-light-batch-waits.md). Entries of a tick's work, probes that measured the flood, and turns that applied a whole window.
- [A busy load is no flood](a-busy-load-is-no-flood.md). Beside a light producer, slow commits narrowed the window until a steady load queued.
- [A shard's thread that only orders](a-shard-that-only-orders.md). Client threads compress, and followers inflate in a job.
- [What it costs to apply and to seal a batch](the-cost-of-applying.md). Locked instructions, stalled loads and prefetching; why records are still compressed twice.
- [No write outlives its abort](no-write-outlives-its-abort.md). A new epoch for librdkafka, the last abort in each enlistment, and strict numbers for KafkaJS.
- [Fewer exceptions in the rules for sequences](fewer-exceptions-for-sequences.md). What KafkaJS may reuse, and attempts on one connection.
- [Transactions at the wire: the model, the codes and the checks](transactions-at-the-wire.md).
- [librdkafka, and a group's coordinator that has left](librdkafka-and-a-coordinator-that-left.md).
- [When the simulator may excuse a duplicate](retry-window-in-the-oracle.md).
- [Checkpoints that hold only the producers that changed](checkpoint-deltas.md).
- [Accepting compacted topics without compacting them](compacted-topics-that-never-compact.md). What MirrorMaker, Connect and Streams needed.
- [Choosing and rewriting the records that compaction keeps](cleaning-records.md). The key map, transactions, and why the last record stays.
- [What testing with stock clients found](stock-clients.md).
- [One rule for requests that their client has given up](late-requests.md). A byte that is sent ahead shows that the client is still there.

## Running it

- [Reserving log space so that a full log can empty](reserving-log-space.md). Five ways in which a log could stay full.
- [Surviving a full disk](a-disk-that-fills.md). Free space is no promise, so the log writes only into what it owns.
- [Emptying a full log that can commit nothing](draining-without-a-commit.md).
- [Copying a large catalog to a peer in parts](copying-a-large-catalog.md). Gigabytes in parts, beside the acknowledgements.
- [Placement: repair, joining, draining and even load](placement.md).
- [Spreading a lost broker's load, and relieving one that is behind](spreading-a-lost-brokers-load.md). More shards and wider placement, against moving partitions.
- [Short of processors](short-of-processors.md). Acknowledgements are timed from the socket, and what did not cause the wait.
- [Restarts that stock clients do not notice](restarts-that-clients-do-not-notice.md). A stopping leader stays for franz-go.
- [One send window for uploads and lagging readers](one-send-window.md). It bounds their bytes in flight, in place of a rate that followed a sign of a full link.
- [A move must pay for its pause](a-move-must-pay.md). One budget for the balancer, wariness after a verdict, and judging a leader by its commits.
- [The delay that the window does not cause](the-windows-base-delay.md). The window measures it once a second, so noisy machines no longer starve replays.
- [Telling a full broker from a sick one](full-or-sick.md). Replication goes first on a link, a hot partition's neighbours leave, and a broker that keeps stalling is named.
- [Thin links](thin-links.md). Uploads give way to entries, and a host with a full link spreads its leads.
- [Moving a partition between shards](moving-partitions.md). Seal first, then hand over.
- [Scaling to floods, a thousand consumers and ten times the load](scale.md).
- [The CPU cost of fetches and replays](the-cost-of-fetches.md). Answering fetches on a tick.
- [Pacing fetches by their number, and making each cheaper](pacing-fetches-by-their-number.md). No pace for a lone consumer; why the shard still serves fetches.
- [Subscriptions for quiet partitions](subscriptions-for-quiet-partitions.md). Why `peak` collapsed beside them, which was the window's doing.
- [A leader near a full thread](a-leader-near-a-full-thread.md). A regression that no commit made, earlier spreading, and looks between ticks.
- [Subscriptions that stand, and three trials that gained nothing](standing-subscriptions.md). What tail fetches cost with tens of thousands of partitions.
- [A reader at its limit, and what a tail fetch costs](a-reader-at-its-limit.md). Why readers fell seconds behind at 1 GB/s.
- [Two producers' threads where two are enough](fewer-producers-threads.md). Why a third one came, and stayed.
- [One tick for a broker's fetches](one-tick-for-a-brokers-fetches.md). What reading costs, why confirmations do not matter, and sessions that forget partitions.
- [Admission control for floods, overload, and a new cluster's balance](admission-control.md). Heavy connections took turns.
- [Counting Kafka's quotas for the whole cluster](quotas-for-the-cluster.md). Every broker keeps the whole balance.
- [Files and memory held by unauthenticated clients and abandoned fetches](unauthenticated-clients-and-abandoned-fetches.md). Also a vouch for the wrong disk.
- [Bounding the CPU and memory that one client can take](what-a-client-can-cost.md). Batches that inflate, long lists, and which thread pays for them.
- [Admitting a storm of logins over slow links](a-storm-of-logins.md).
- [Securing the peer port and the admin port, and the limit on open files](ports.md). A handshake that could be relayed, a login for a browser, and who leaves a full broker.
- [Logins and ACLs, with one secret for the cluster](security.md). A login comes before the request loop.
- [Changing the cluster's secret](changing-the-secret.md). Two rolling restarts, and passwords that are encrypted under both secrets meanwhile.
- [Protobuf formats, apart from the live types](tagged-formats.md). Why `.proto` files, and what they cost.
- [The command line: topics, groups, users and records without Java](the-command-line.md). Kafka's protocol, which client, and where it differs from rpk.
- [Making `weir found` safe to run again, as Kubernetes needs](founding-twice.md). A note on the disk, an emptied broker 0, and a StatefulSet.
- [Verifying a bucket of petabytes](verifying-petabytes.md). Listings in place of reads, pieces for workers, and progress that survives folds.
- [Measuring latency and lag without slowing the broker](observability.md).
- [Metrics for each API, topic and connection](metrics-for-apis-and-topics.md). In memory that each thread keeps to itself.
- [Holding exactly-once applications after a disaster](holding-transactions-after-a-disaster.md). Only the operator knows that they have stopped.
- [A group's first commit](a-groups-first-commit.md). The catalog lists it until it is sealed, so a disaster leaves a start.
- [Changes that a disaster would undo](changes-that-a-disaster-would-undo.md). Hold expiry, repeat uncertain entries, and confirm nothing that the bucket lacks.
- [The status page](the-status-page.md). Searching one shared survey, saying a trouble once, and what looking at it found.
- [A lease on users and ACLs](a-lease-on-access-rules.md). Why a broker that is cut off reads the archive, and closes its port in place of denying.
- [Client certificates and OAUTHBEARER](certificates-and-tokens.md). Names, keys, when an expired token ends its connection, and files that are read whole.
- [The audit log](the-audit-log.md).
- [Sending clients back to their bootstrap list](sending-clients-back-to-their-bootstrap-list.md), and why Metadata v13 never does.

## Testing and measuring

- [Running the Kafka layer in the simulator](simulating-the-kafka-layer.md). Real frames over sockets that stall and break, and the connection as a state machine.
- [Reading what people type](reading-what-people-type.md). One crate for durations, addresses and text, and signals in a container.
- [What the oracles excused](what-the-oracles-excused.md). Tolerances that hid bugs, and what is left of them.
- [Transcripts: simulator tests that show what happens](transcripts.md). How to print nothing that depends on timing, and the planted bugs that the first drafts missed.
- [Simulating faults that do not end](faults-that-do-not-end.md). Demanding progress of the majority, and what "ready" means.
- [Planting bugs to show that the tests can fail](planted-bugs.md). What caught each.
- [Testing the fsync, and asserting the invariants](testing-the-fsync.md). A preloaded volatile disk, assertions, and logs that explain an election.
- [Mutation testing of Raft, rejoining, the log, placement and the ledger](mutation-testing.md). 4,358 mutants, the guards that no test would have missed, and why the rest may live.
- [Fuzzing the decoders](fuzzing.md).
- [Testing the whole on real processes](real-process-tests.md). What the binary showed that no crate had.
- [Checking the promises at full load](checking-at-full-load.md). Digests in place of records, and machines in place of relays.
- [One check of the promises](one-check-of-the-promises.md). Two checks became one stage with two loads.
- [Checks of the promises](checks-of-the-promises.md). What each check found.
- [Halving the test run](halving-the-test-run.md). Where the time went, and three tests that failed by chance.
- [A dependable gate](a-dependable-gate.md). Stages in turn, floods last, and a session and a network for each worker.
- [Long waits in chaos runs](long-waits-in-chaos-runs.md). Which are the harness's, and how near the tests come to their limits.
- [A dead member lasted three sessions](a-dead-member-and-three-sessions.md).
- [The load generator](load-generator.md). Two million checked records a second.
- [The local bucket: fast, and polite to the logs](local-bucket.md).
- [Why the disk delays threads that never touch it](wandering-threads.md).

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

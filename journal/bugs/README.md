# Bugs

One entry for each: how it showed, what caused it, how it was fixed, and which test shows it. The changes of [cluster versions 1 to 6](changes-of-versions-1-to-6.md), and of [version 7](changes-of-version-7.md), are listed in full.

The key decisions that came from bugs are [dating by the clock](date-by-the-clock-and-expire-late.md), [a restore that guesses nothing](a-restore-guesses-nothing.md), [erasure by revisions](erasure-by-revisions.md) and [a quota that only delays](a-quota-that-only-delays.md).
[The journal's index](../README.md) has the others.

- [A link passed over a loss in a partition whose copy was empty](a-loss-before-the-first-copy.md).
- [Two brokers' ids looked alike to a producer's row](ids-that-looked-alike.md).
- [Compaction stood still through rolling restarts over a slow bucket](rounds-that-waited-twice.md).
- [Compaction came too soon for Kafka Streams and MirrorMaker](compaction-that-came-too-soon.md).
- [Replays stalled acknowledgements](replays-that-stalled-acknowledgements.md).
- [The send window starved readers on noisy machines, and distant ones](a-window-that-fell-to-its-floor.md).
- [Consumers at the tail fell behind on links that had room](a-tail-that-was-held-below-its-rate.md).
- [A full way to the followers held back consumers and uploads](a-full-way-to-the-followers.md).
- [Six readers made the leads go round](readers-that-moved-leads.md).
- [Kafka Streams kept the state of a deleted topic](a-table-that-outlived-its-topic.md).
- [A rebalance of Kafka Streams waited behind a trim while the catalog was down](a-rebalance-behind-a-trim.md).
- [The offsets of two aborted attempts joined the next transaction](the-offsets-of-two-aborted-attempts.md).
- [A member that lapsed without its topic skipped the next one's first records](a-member-that-lapsed-without-its-topic.md).
- [The rescue of a cluster that was restored from left a key with an older value](a-rescue-that-left-an-older-value.md).
- [A rewind was confirmed although the bucket lacked it](a-rewind-that-the-bucket-lacked.md).
- [A trim past a trailing marker was not held back](a-trim-past-a-trailing-marker.md).
- [A busy exactly-once group could hardly ever be listed](a-busy-group-that-could-not-be-listed.md).
- [`weir group delete` was confirmed by a listing](a-deletion-that-was-confirmed-by-a-listing.md).
- [A first commit's listing brought a deleted group back](a-deleted-group-that-a-listing-brought-back.md).
- [An idle shard made a restore's advice a week old](an-idle-shard-in-a-restores-advice.md).
- [The status said "All is well" while no broker reached the bucket](all-was-well-without-the-bucket.md).
- [A rehearsal of a restore passed with the wrong secret](a-rehearsal-with-the-wrong-secret.md).
- [Steps that the runbooks lacked](steps-that-the-runbooks-lacked.md).
- [An offset that Weir had chosen was out of range](an-offset-that-weir-chose-was-out-of-range.md).
- [Kafka Streams trusted a store that had outlived its changelog](a-state-store-that-outlived-its-changelog.md).
- [librdkafka's batch consume never returned](a-batch-consume-that-never-returned.md).
- [A look-up reached a leader that lacked the topic](a-look-up-at-a-leader-that-lacked-the-topic.md).
- [A low replication factor sent reads across zones](a-low-factor-crossed-zones.md).
- [Regrouping stood still while the clocks disagreed](regrouping-without-a-time.md).
- [Erasure reported a missing object that was not, and `weir verify` counted gaps as records](two-false-reports.md).
- [Thousands of small tables missed their deadline of erasure](a-queue-of-small-tables.md).
- [A shard with 400,000 partitions never folded its index](a-fold-that-never-fitted.md).
- [After an outage of the bucket, a broker rewrote all its log's space twice an hour](filler-that-was-written-over.md).
- [A record that was sent twice stayed on the disks of a quiet shard](a-retry-that-stayed-on-the-disks.md).
- [Some seconds of damaged answers made regrouping give up sound history](regrouping-and-damaged-answers.md).
- [A restore gave up records that regrouped objects in the copy held](a-copy-with-some-of-each.md).
- [One record that was dated ahead put off the deadline of erasure](a-deadline-behind-a-fast-clock.md).
- [Tombstones aged during an outage](tombstones-that-aged-in-an-outage.md).
- [A partition that could not be compacted held up others, and rounds left their uploads](a-partition-that-held-up-its-neighbours.md).
- [After a restore from a copy, compaction deleted a committed record](a-later-abort-took-a-commit-back.md).
- [Compaction made a table 13 times larger, and `retention.bytes` then deleted its keys](compaction-that-made-a-table-larger.md).
- [Compacting a linked topic ended one broker after another](a-start-in-a-links-gap.md).
- [Four likely outages that have no small cure](outages-without-a-small-cure.md).
- [A backlog under a quota was never acknowledged](a-backlog-under-a-quota.md).
- [A broker that died after its greeting](a-broker-that-died-after-its-greeting.md).
- [A pause of one broker ended a Kafka Streams application](a-commit-after-the-timeout.md).
- [A coordinator that missed an undeletion](a-coordinator-that-missed-an-undeletion.md).
- [A waiting fetch followed its topic to another name](a-fetch-that-followed-a-rename.md).
- [A waiting fetch outlived its ACL](a-fetch-that-outlived-its-acl.md).
- [A fenced producer's flood caused elections](a-flood-at-the-gate.md).
- [A flood of tiny produces deposes its leader as it hangs up](a-flood-that-hangs-up.md).
- [`weir consume --follow` in an outage of the bucket](a-follower-that-left-in-an-outage.md).
- [An aborted batch that the broker held was committed with the next transaction](a-held-batch-in-the-next-transaction.md).
- [A held produce was stored in the next topic of its name](a-held-produce-in-the-next-topic.md).
- [A jump that a restart made count](a-jump-that-a-restart-made-count.md).
- [A pause of one broker shut a user out of all](a-pause-charged-to-a-quota.md).
- [A broker that had stalled said that running brokers were down](a-pause-is-not-silence.md).
- [A purge that missed a rename](a-purge-that-missed-a-rename.md).
- [A request quota that was far too low could not be taken back](a-quota-that-could-not-be-taken-back.md).
- [A single broker that was told to start the others](a-single-broker-told-to-start-others.md).
- [Produces that a throttled client had given up stopped other clients](abandoned-produces-that-kept-their-memory.md).
- [An advance that left partitions out](an-advance-that-left-partitions-out.md).
- [An endpoint that led to another store for seconds lost records](an-endpoint-that-leads-elsewhere.md).
- [Certificates with a byte order mark](certificates-with-a-byte-order-mark.md).
- [Clocks that reset to 2000](clocks-that-reset-to-2000.md).
- [Dating by a clock that the bucket refuses](dating-by-a-refused-clock.md).
- [A quota's debt was forgotten in three ways](debts-that-were-forgotten.md).
- [Decoys under a new secret](decoys-under-a-new-secret.md).
- [Describing users where nobody logs in](describing-users-without-logins.md).
- [In a bucket outage librdkafka had records stored twice](duplicates-behind-a-held-batch.md).
- [Lines of JSON that became nulls](json-that-became-nulls.md).
- [A late copy of a request went into the next transaction](late-copies-in-the-next-transaction.md).
- [A position of -0](minus-zero.md).
- [`controller_mutation_rate` let topics through](mutations-that-were-charged-too-late.md).
- ["No offset" in a topic that could come back](no-offset-in-a-deleted-topic.md).
- [Old disks that had their marks acknowledged at sealed offsets](old-disks-with-marks.md).
- [One clock that dated ahead](one-clock-that-dated-ahead.md).
- [A topic of one replica that was under its minimum](one-replica-under-its-minimum.md).
- [PLAIN and two passwords](plain-and-two-passwords.md).
- [Restarts over a slow bucket stopped all sealing](restarts-over-a-slow-bucket.md).
- [During a catalog's revival even `admin` was denied](rights-denied-in-a-revival.md).
- [Two faults of the recipe for MirrorMaker](the-recipe-for-mirrormaker.md).
- [Turning off a profile's TLS](turning-off-a-profiles-tls.md).
- [Two brokers with one address](two-brokers-with-one-address.md).
- [Two faults of Python producers](two-faults-of-python-producers.md).
- [Verifying a former topic](verifying-a-former-topic.md).
- [Records were acknowledged behind an entry that had no good copy](writes-behind-a-lost-entry.md).
- [A classic group without room](a-classic-group-without-room.md).
- [A commit in a deleted topic held up its group](a-commit-that-was-retried-for-ever.md).
- [A deleted or unknown topic that held up live ones](a-deleted-topic-held-up-live-ones.md).
- [A deleted topic's settings were not carried over](a-deleted-topics-settings-were-not-carried-over.md).
- [A donor in an earlier log](a-donor-in-an-earlier-log.md).
- [A revival's dry run counted records behind the damage](a-dry-run-after-damage.md).
- [With an era, a dry run overlooked a running cluster](a-dry-run-with-an-era.md).
- [A producer that was said to be fenced went on](a-fenced-producer-that-went-on.md).
- [A first offset that fell back to nothing](a-first-offset-fell-back-to-nothing.md).
- [A follower that knew of a restore helped to acknowledge records](a-follower-that-knows-of-a-restore.md).
- [Readers stayed at a follower whose bucket was silent](a-follower-whose-bucket-is-silent.md).
- [A leader whose reads hung kept the lead](a-leader-whose-reads-hang.md).
- [A leader with a short disk refused producers](a-leaders-somewhat-short-disk.md).
- [A move to a lost shard held up every other](a-move-to-a-lost-shard.md).
- [A name's new owner could read its old topic](a-names-new-owner.md).
- [A namesake that came and went between two heartbeats](a-namesake-between-two-heartbeats.md).
- [A new topic that failed a commit in an old one](a-new-topic-failed-a-commit.md).
- [A partition that was given out while its topic was deleted](a-partition-given-while-its-topic-was-deleted.md).
- [A pending offset that outlived a deletion](a-pending-offset-outlived-a-deletion.md).
- [`weir consume` dropped a plain batch inside an abort](a-plain-batch-inside-an-abort.md).
- [A port that opened on an old catalog](a-port-that-opened-on-an-old-catalog.md).
- [A producer that an undeletion ended](a-producer-after-an-undeletion.md).
- [A slow bucket cost a broker the proof of its clean stop](a-proof-and-a-slow-bucket.md).
- [A purged group that came back with a topic](a-purged-group-came-back.md).
- [A quiet coordinator missed a revival](a-quiet-coordinator-missed-a-revival.md).
- [A quiet partition lost its place through an undeletion](a-quiet-partition-through-an-undeletion.md).
- [A rehearsed restore made a single broker call its disk old](a-rehearsal-that-calls.md).
- [A rolling restart went on beside a cut link](a-restart-beside-a-cut-link.md).
- [A restore ended a cluster that had just been grown](a-restore-just-after-a-growth.md).
- [A restore that was taken for a growth](a-restore-that-was-taken-for-a-growth.md).
- [A restored cluster deleted groups](a-restored-cluster-deleted-groups.md).
- [A revival brought trimmed records back](a-revival-brought-trimmed-records-back.md).
- [A revival named no torn transaction](a-revival-named-no-torn-transaction.md).
- [A sealed backlog was passed over for good](a-sealed-backlog-that-was-passed-over.md).
- [A search by time found records that have no timestamp](a-search-that-found-undated-records.md).
- [A second growth that went unread](a-second-growth-went-unread.md).
- [An empty disk copied only from a voter that could not read](a-source-that-cannot-read.md).
- [A stalled disk hid new topics from producers](a-stalled-copy-of-the-catalog.md).
- [A stand-in forgot its donor's deleted topics](a-stand-in-forgot-deleted-topics.md).
- [A static member that changed its protocol](a-static-member-changes-protocol.md).
- [A new leader forgot a stuck transaction's age](a-stuck-transactions-age.md).
- [A transaction took an earlier one's fate](a-transaction-took-an-earlier-ones-fate.md).
- [A transaction's offset in a recreated topic](a-transactions-offset-in-a-recreated-topic.md).
- [An absent consumer never had a turn at the bucket](a-turn-for-an-absent-consumer.md).
- [A vouch after an interrupted growth ended the cluster](a-vouch-during-a-growth.md).
- [Committed reads waited for ever for their lists of aborts](aborts-from-a-slow-bucket.md).
- [An old cluster hid its last records](an-old-cluster-hid-its-last-records.md).
- [Batches that grew younger until a restart](batches-that-grew-younger.md).
- [A flood of commits held up a light producer, who was blamed](commits-that-shut-out-producers.md).
- [A quota's credit delayed clients that had not taken it](credit-that-others-paid-for.md).
- [Deleted offsets that escaped a restore's fallback](deleted-offsets-escaped-a-restore.md).
- [A quiet shard's entries kept a busy one's buffers alive](entries-that-kept-a-buffer-alive.md).
- [Fallbacks that nobody weighed](fallbacks-that-nobody-weighed.md).
- [`find-hanging` asks followers](find-hanging-asks-followers.md).
- [kafka-python stayed at a follower that refused it](kafka-python-at-a-follower-that-refuses.md).
- [Two readers that were led wrongly out of a hole](leading-readers-out-of-a-hole.md).
- [A marker at the end of a hole](a-marker-at-the-end-of-a-hole.md). librdkafka never reached the end of an idle partition.
- [Repeated markers filled an idle log](markers-that-filled-an-idle-log.md).
- [A broker with a stalled disk outgrew its memory](memory-behind-a-stalled-disk.md).
- [New partitions went to shards without a majority](new-partitions-on-lost-shards.md).
- [Offsets that a transaction corrected, or had refused](offsets-that-a-transaction-corrects.md).
- [One epoch covered two owners of a partition](one-epoch-for-two-owners.md).
- [A slow consumer got one range for each fetch](one-range-for-each-fetch.md).
- [One wide commit stopped every broker](one-wide-commit.md).
- [Pending offsets that took all the groups' room](pending-offsets-took-all-the-room.md).
- [Questions about transactions caused elections](questions-that-caused-elections.md).
- [A member that was left revoking what it never had](revoking-what-it-never-had.md).
- [Rows grew with each leader](rows-grew-with-each-leader.md).
- [Repairs chose spares that could not be filled](spares-that-cannot-be-filled.md).
- [The age of unsealed records began again with each leader](the-age-of-unsealed-records.md).
- [A backup that was put back had its offsets used again](the-original-bucket.md).
- [A topic that could not rejoin its twin](twins-from-version-4.md).
- [KafkaJS misread two aborts that overlap](two-aborts-in-one-response.md).
- [A grown cluster refused moves while one broker was down](voters-of-a-grown-shard.md).
- [What is left to try for the known losses, wrong answers and leaks](what-is-left-to-try.md).
- [Aborts that a copy lacked](aborts-that-a-copy-lacked.md).
- [Open: librdkafka shows error 14 to its application](librdkafka-and-error-14.md).
- [Open: a recreated topic's leader epochs can fall](lower-epochs-of-a-recreated-topic.md).
- [A quota held a deletion until long after its client had given up](a-deletion-that-a-quota-held.md).
- [A light producer's records fail beside others that obey its quota](a-light-producer-behind-a-long-line.md).
- [A quota's refusal can reorder a producer that is not idempotent](a-refusal-that-reorders.md).
- [A deletion that a stop cut short](a-deletion-that-a-stop-cut-short.md).
- [A batch that was in flight when librdkafka gave up is stored twice](a-batch-in-flight-when-its-client-gives-up.md).
- [A classic member's quiet partition lost its place through an undeletion](a-classic-members-quiet-partition.md).
- [A clock that had drifted vouched for itself](a-clock-that-vouched-for-itself.md).
- [A clock that was set right during a stop was not believed](a-clock-that-was-set-right-in-a-stop.md).
- [`weir consume` trusted a broker that knew its catalog to be old](a-command-at-a-broker-that-knew-it-lagged.md).
- [A member's last commit in a deleted topic was refused](a-commit-as-a-deleted-topic-is-given-up.md).
- [After an interrupted growth, a single broker called its current disk old](a-growth-that-archived-ahead-of-its-disk.md).
- [KafkaJS read aborted records after a key of four zero bytes](a-key-that-kafkajs-took-for-a-marker.md).
- [A lapsed member's transaction gave a recreated topic the old offset](a-lapsed-members-transaction.md).
- [A restore overlooked a missing object that an earlier era had folded](a-late-object-of-an-earlier-era.md).
- [`weir consume --group --from end` skipped records between two runs](a-quiet-partition-under-weir-consume.md).
- [A quota that only delays](a-quota-that-only-delays.md).
- [Many small users all counted as light](many-light-users.md).
- [A short timeout beat the quota](a-short-timeout-beat-the-quota.md).
- [A narrow bucket slowed producers in bursts, and served partitions by luck](bursts-behind-a-narrow-bucket.md).
- [Slow commits cut a shard's rate](a-window-that-stayed-narrow.md).
- [A batch overtook a refusal that no shard had heard of](a-refusal-that-no-shard-heard-of.md).
- [A restore that lost nothing repeated input](a-restore-that-lost-nothing-repeated-input.md).
- [A revival left groups past their output](a-revival-left-groups-past-their-output.md).
- [A search by time that outlasts its request](a-search-that-outlasts-its-request.md).
- [A start that ended while it claimed its proof had spent it](a-start-that-ended-while-it-claimed.md).
- [Retention could pass the start that was stored for a recreated topic](a-stored-start-that-retention-passed.md).
- [InitProducerId ignored a new transaction timeout](a-timeout-that-was-not-taken.md).
- [A trim by time deleted young records that had no date](a-trim-of-undated-records.md).
- [A vouch for an empty disk said that it had worked](a-vouch-for-an-empty-disk.md).
- [A write that was given up before an abort joined the next transaction](a-write-that-was-given-up-before-an-abort.md).
- [An abort that needed a producer id](an-abort-that-needed-a-producer-id.md).
- [A fetch got "no error, no records" beside a topic that was deleted meanwhile](an-empty-answer-beside-a-deleted-topic.md).
- [Another user could fence a producer whose id was older than version 4](an-old-id-for-each-user.md).
- [The lost cluster's deletions took a restored cluster's checkpoint](deletions-that-reach-a-restored-copy.md).
- [Erasing records from an object that they share](erasure-by-revisions.md).
- [Erased records stayed just below a start, and on the brokers' disks](the-last-places-of-erased-records.md).
- [Half a commit after a disaster](half-a-commit-after-a-disaster.md).
- [Markers that a restore made up](markers-that-a-restore-made-up.md).
- [Partly open: a broker that heard no other obeyed users who had been deleted](old-rules-at-a-broker-that-is-alone.md).
- [Passwords reached the admin port in the clear, and guesses had no limit](passwords-in-the-clear-and-guesses.md).
- [One old disk could not be read out after a restore](reading-out-one-old-disk.md).
- [Replicas that cannot know that they were given up](replicas-that-cannot-know-they-were-given-up.md).
- [An upgrade or a growth took users' rights to what they had deleted](rights-that-an-upgrade-forgot.md).
- [Several users together took the groups' room](several-users-and-the-groups-room.md).
- [A group skipped in the other partitions of a recreated topic](the-other-partitions-of-a-recreated-topic.md).
- [A disaster undid commits and deletions although the bucket answered](what-a-disaster-undid-though-the-bucket-answered.md).
- [Which tests an unplanned election upsets](tests-under-stalls.md).
- [Fifty cases of earlier bugs failed on cluster version 5](the-cases-of-earlier-bugs.md).
- [An old offset after a commit](an-old-offset-after-a-commit.md).
- [A lead went back to a short disk whenever its log was empty](a-lead-that-went-home-at-every-seal.md).
- [A seal that found no room waited until it was sent again](a-seal-that-waited-for-its-resend.md).
- [Two checks of the simulator were wrong](two-checks-of-the-simulator-that-were-wrong.md).
- [Tests that had been loosened](tests-that-had-been-loosened.md).
- [Java's commit overtook its records, and the answer ended the producer](a-commit-that-overtook-its-records.md).
- [A consumer starved under a quota that it shared](a-consumer-that-lost-its-place.md).
- [One failed attempt at archiving let deletions be answered early](a-failed-attempt-at-archiving-ended-the-wait.md).
- [A given-up disk of a newer version ended the brokers that were rolled back](a-given-up-disk-of-a-newer-version.md).
- [A storm of logins put itself out when files were short](a-storm-of-logins-with-few-files.md).
- [Over a slow bucket, an empty disk joined a survivor from before a restore](an-empty-disk-over-a-slow-bucket.md).
- [Holding every deadline against a slow bucket](holding-every-deadline-against-a-slow-bucket.md).
- [A quota's holds added up beyond a client's timeout](holds-that-added-up.md).
- [One user's small deletions purged another's offsets](many-small-deletions.md).
- [Old disks reused sealed offsets over a slow bucket](old-disks-over-a-slow-bucket.md).
- [`weir read-out` passed over a damaged last write in silence](reading-out-a-damaged-last-write.md).
- [A batch could overtake a refusal that only its connection heard](refusals-that-only-the-connection-hears.md).
- [Small users shut a newcomer out of an overfilled table of producers](small-users-at-an-overfilled-table.md).
- [A clock that had been set right went on dating records ahead](a-clock-that-was-set-right.md).
- [A shard was never sealed beside a cut link and a broker without the bucket](a-cut-link-beside-a-broker-without-the-bucket.md).
- [A restore undid a group's deletion, or a change of retention](a-deleted-group-that-a-restore-brought-back.md).
- [A deleted topic held up its shard's other retention](a-deleted-topic-held-up-retention.md).
- [A fetch went on under a denial that only the archive had](a-fetch-session-outlived-the-archives-denial.md).
- [A garbled end after a clean stop passed for a torn write](a-garbled-end-after-a-clean-stop.md).
- [A move paused its partition for long over a slow bucket](a-long-pause-over-a-slow-bucket.md).
- [A reader waited at a long transaction while its leader's catalog lagged](a-marker-beyond-the-response.md).
- [A running copier skipped the input whose output a disaster had lost](a-member-past-lost-output.md).
- [A move was called off late because of its open transactions](a-move-that-forgot-its-transactions.md).
- [A restore guessed a purge that never happened](a-purge-that-a-restore-guessed.md).
- [A revival just after the upgrade took groups back, though it lost nothing](a-revival-just-after-the-upgrade.md).
- [A seal was dated too late](a-seal-that-was-dated-too-late.md).
- [librdkafka's second abort in a row hung, and ended its producer](a-second-abort-that-hung.md).
- [A stray object passed for a cluster](a-stray-object-that-passed-for-a-cluster.md).
- [A trim outlived the transaction that justified it](a-trim-ahead-of-its-transaction.md).
- [One lost index object stopped every deletion on its shard](an-index-object-that-stopped-every-deletion.md).
- [A second producer's offset left its group past the first one's lost output](an-offset-that-overtook-lost-output.md).
- [An old cluster could not finish its upgrade over a slow bucket](an-upgrade-over-a-slow-bucket.md).
- [Elections and long gaps when the processor is overloaded](elections-on-a-starved-processor.md).
- [Open: librdkafka refuses records after an undeletion](librdkafka-after-an-undeletion.md).
- ["No offset" for a group without room, in a wide request](no-offset-in-a-wide-request.md).
- [Old outages that had no test](old-outages-that-had-no-test.md).
- [The runbook threw away acknowledged records when two disks differed](reading-out-two-disks-that-differ.md).
- [Over a slow bucket, retention starved and deletion fell behind](retention-over-a-slow-bucket.md).
- [A small log refused transactions that added nothing](room-for-transactions-that-exist.md).
- [sarama skipped the records that followed a hole](sarama-skipped-what-followed-a-hole.md).
- [`weir verify` did not read the archive's spare](the-spare-that-verify-did-not-read.md).
- [A consumer's quota put sarama out of its group](a-quota-that-kept-heartbeats-back.md).
- [A spoiled range that was still in memory](a-spoiled-range-that-was-in-memory.md).
- [One full disk made ranges so small that sealing fell behind](tiny-ranges-beside-a-full-disk.md).
- [A hand-over was given back without most of its producers](a-hand-over-given-back-in-part.md).
- [A shard between two moves could never be revived](a-shard-between-two-moves.md).
- [Chained moves paused their partitions for 25 s over a slow bucket](chained-moves-over-a-slow-bucket.md).
- [A seek that KafkaJS overwrote](a-seek-that-kafkajs-overwrote.md).
- [A waiting fetch skipped sealed records](a-waiting-fetch-skipped-records.md).
- [A follower that was given up helped to acknowledge](a-given-up-follower.md).
- [A revival moved records that every disk had](records-that-every-disk-had.md).
- [A padded 0 made a trim delete everything](a-zero-that-meant-now.md).
- [A refused alter had shortened the retention](half-of-a-refused-alter.md).
- [A stable group left partitions without an owner](partitions-without-an-owner.md).
- [Shards were added that took no writes](shards-that-took-no-writes.md).
- [A partition was moved to a shard without a majority](a-move-to-a-dead-shard.md).
- [A stale member epoch passed once its partition was back](a-partition-that-came-back.md).
- [A commit that became 0 after an undeletion](a-commit-that-became-zero.md).
- [A topic id with two names](an-id-with-two-names.md).
- [Rights that outlived a topic's name](rights-that-outlived-a-name.md).
- [Unreleased work was set aside](work-that-was-set-aside.md).
- [The removal of a voter was taken to be on disk, and was not](a-hint-that-was-never-written.md).
- [A broker was retired while only one disk showed its removal](a-removal-on-one-disk.md).
- [A drain left the catalog with a dead voter, or without a zone](voters-dropped-one-by-one.md).
- [The runbook for a full log stopped at the first broker](the-gate-in-an-outage.md).
- [A rolling restart went on past a broker that alone uploaded too slowly](the-gate-and-one-slow-broker.md).
- [A broker whose large PUTs alone failed kept its leads](a-broker-whose-large-puts-fail.md).
- [A thin link lost a limping broker's resets](a-reset-that-a-thin-link-lost.md).
- [After half of the brokers were lost, nothing was rebuilt](repairs-after-half-were-lost.md).
- [A cluster that shrank kept a fourth voter](a-fourth-voter.md).
- [Drains that were accepted never ended](drains-that-never-ended.md).
- [A lead swung every 7 s while a broker was down](counts-against-load.md).
- [The last broker died as it joined, and no shard started](the-last-broker-died-as-it-joined.md).
- [After a power cut, shards waited for a retired broker](a-power-cut-after-a-drain.md).
- [Shards that could not start took room from those that served](shards-that-could-not-start-took-room.md).
- [A deleted user read the status page of a broker that lagged](the-status-page-by-old-rules.md).
- [New passwords took the room that lets producers start](revocations-took-the-producers-room.md).
- [Revoking in bulk stopped every user at a broker that lagged](revoking-in-bulk-at-a-lagging-broker.md).
- [A user with Alter on the cluster could put off the ACL that stops it](putting-off-a-lockout.md).
- [One user's changes outgrew small logs](changes-that-outgrew-small-logs.md).
- [Users' changes that waited kept the archive from catching up](waiting-changes-took-every-place.md).
- [Early builds that name themselves were not refused](early-builds-that-name-themselves.md).
- [The reason for an exit was not the last line](the-last-line-of-a-log.md).
- [Honest wide fetches were still cut off](honest-waits-were-cut-off.md).
- [Wide fetches that waited starved their user's other consumers](wide-fetches-at-the-share.md).
- [Answers that were built after a wait took memory without bound](answers-built-after-a-wait.md).
- [One user took every fetch session](one-user-took-every-session.md).
- [Expired records stayed beside a neighbour whose retention was lengthened](erasure-beside-a-lengthened-neighbour.md).
- [Commits between two cluster versions diverged in silence](commits-between-two-versions.md).
- [A build runs at two cluster versions](running-at-two-versions.md).
- [Dropping cluster versions 4 and 5](dropping-versions-4-and-5.md).
- [Healthy brokers exited beside builds that they took for early ones](finished-builds-taken-for-early-ones.md).
- [A PUT for every topic filled the log](a-put-for-every-topic.md).
- [Expired records stayed in a shard with a hundred topics](erasure-among-hundreds-of-topics.md).
- [A trickle to many topics outran sealing and deletion](a-trickle-to-many-topics.md).
- [Deletion fell behind many busy shards](deletion-behind-many-shards.md).
- [A KafkaJS consumer that had described its group lost its seek](a-seek-after-describing-the-group.md).
- [KafkaJS took a refused move for done after a stall](a-reset-over-a-stall.md).
- [KafkaJS reported resets that were refused](resets-that-kafkajs-took-for-done.md).
- [KafkaJS's seek was lost with its connection](a-seek-over-a-broken-connection.md).
- [KafkaJS retries a transaction's offsets at one code only](kafkajs-retries-offsets-at-one-code.md).
- [A broker named no leader for 1.5 s after a link was cut](no-leader-just-after-a-cut.md).
- [One cut link stopped most groups' commits](commits-across-a-cut-link.md).
- [Admin clients were sent to a broker that could not reach the catalog](a-controller-without-the-catalog.md).
- [A shard that was cut off from the catalog's leader alone filled its log](cut-from-the-catalogs-leader.md).
- [One cut link kept a lost replica from being rebuilt](repair-across-a-cut-link.md).
- [A lead swung while one link lost large packets](a-link-that-loses-large-packets.md).
- [Entries never crossed a link that carried heartbeats](entries-lost-on-a-link-with-heartbeats.md).
- [Connections that were only reset passed for a lossy link](resets-taken-for-a-lossy-link.md).
- [Brokers that returned at new addresses never found each other](brokers-at-new-addresses.md).
- [A connection that was stuck behind a proxy was never replaced](stuck-behind-a-proxy.md).
- [A damaged length silences a connection between brokers](a-damaged-length.md).
- [A damaged greeting lets one broker speak for another](a-damaged-greeting.md).
- [Commands believed a broker that had no catalog](commands-that-believed-an-empty-broker.md).

- [Objects that were deleted on purpose were called missing](deleted-objects-called-missing.md).
- [A deleted user wrote on at a broker that had heard of newer rules](whose-rights-were-taken.md).
- [A megabyte of CreateTopics filled every shard's log](assignments-written-whole.md).
- [A user put off its own revocation](putting-off-a-revocation.md).
- [Huge pages made a small log's backlog take up to 50 MB more](huge-pages-and-a-small-log.md).
- [An old disk that had run alone, and was then rebooted, ruined the others' logs](a-forked-disk-that-was-rebooted.md).
- [A deleted user kept its connection to a broker that had lost the catalog](open-connections-at-a-lagging-broker.md).
- [Followers asked their logs for less room than one entry needed](too-little-room-asked-for.md).
- [A damaged disk of another cluster was let in](a-damaged-disk-of-another-cluster.md).
- [An empty broker joined a survivor from before a restore](an-empty-broker-that-joined-a-survivor.md).
- [A sole broker's old disk did not remember whether it had run alone](a-disk-that-remembers-running-alone.md).
- [The archive ruled out a fork that it could not know of](a-fork-that-the-archive-ruled-out.md).
- [A fork overwrote the logs of a cluster whose catalog had been revived](a-fork-after-a-revival.md).
- [A fork with a damaged catalog was not stopped](a-damaged-fork.md).
- [A fork that met an empty disk first passed for the cluster](a-fork-that-grew.md).
- [An old disk that knew the others as learners ran alone unnoticed](a-fork-that-knew-the-others.md).
- [A cluster grew without the archive's knowledge, and an old disk took its place](growth-that-the-archive-did-not-know-of.md).
- [A revived catalog let a shard's old disk run alone](a-revived-catalog-and-a-sole-voter.md).
- [A revived shard waited for the brokers whose loss had made it](a-revived-shard-that-waited-for-the-lost.md).
- [A second broker that held nothing let a cluster grow unarchived](a-second-broker-that-held-nothing.md).
- [A voter that was only chosen let a cluster grow unarchived, or stopped its growth](a-voter-that-was-only-chosen.md).
- [A cluster that is down to its last survivor is not treated as a single broker](the-last-survivor.md).
- [`weir status --wait` held up a restart while the bucket was slow](an-upload-that-timed-out-at-the-gate.md).
- [A shard was revived from nothing while its survivor restarted](a-survivor-that-restarted.md).
- [A broker with a new disk advises a revival of the catalog that cannot be run there](a-revival-asked-of-a-new-disk.md).
- [A fork told a true voter that it was none](a-fork-that-dismissed-a-voter.md).
- [A retired first broker's old disk does not stop](a-retired-first-brokers-old-disk.md), which is still open.
- [A shard's revival was refused during an election of the catalog](a-revival-during-an-election.md).
- [A damaged best survivor could still be given up while it restarted](a-damaged-survivor-that-restarted.md).
- [A survivor was given up if a lost voter returned just as it went down](a-lost-voter-that-returned.md).
- [A revival names what it gives up](a-revival-names-what-it-gives-up.md).
- [Two troubles named no command, and no broker](troubles-that-named-nothing.md).
- [The README's first command warned of a variable that nobody had set](a-warning-of-the-builds-own-variable.md).
- [A lead went back to its preferred leader as an outage of the bucket ended](a-lead-that-went-home-after-an-outage.md).
- [A simulated producer went back to an earlier leader](a-simulated-producer-that-went-back.md).
- [A missing marker that its broker cannot write again stops the others' sealing](a-missing-marker-that-nobody-can-write.md).
- [A shard took records that it could never seal](a-log-that-could-never-be-sealed.md).
- [Two diverged logs that were cut alike were taken for one](two-logs-that-were-cut-alike.md).
- [A restored partition that its shard's checkpoint lacks looks empty](a-restored-partition-that-its-checkpoint-lacks.md).
- [An old disk advised a revival before it had listened](an-old-disks-hasty-advice.md).
- [A mark beside the data was rolled back with it](a-mark-beside-the-data.md).
- [A running broker's witness was removed](the-witness-of-a-running-broker.md).
- [A test deleted the folder of a log that was still growing](a-test-that-deleted-a-running-logs-folder.md).
- [A test expected two requests to be begun in one turn](a-test-that-leaned-on-one-turn.md).
- [Putting the right disks back failed for good](the-right-disks-put-back.md).
- [A catalog took its own snapshot for a stranger's](a-snapshot-taken-for-a-strangers.md).
- [Two quick restarts were called a duplicate id](restarts-called-a-duplicate.md).
- [A mark on the data disk was rolled back with it](a-mark-on-the-disk.md).
- [A broker that was out of touch said that a topic did not exist](a-missed-topic-called-unknown.md).
- [A broker that was behind took a shard while the catalog was down](a-coordinator-behind-the-catalog.md).
- [librdkafka left partitions unread at a coordinator that was behind](offsets-from-a-coordinator-that-is-behind.md).
- [librdkafka drops a coordinator that another broker does not know](a-coordinator-that-others-do-not-know.md).
- [An election was an error to the applications of an old librdkafka](an-old-librdkafka-at-an-election.md).
- [librdkafka skipped records after it was told to wait for their offset](an-unstable-offset-taken-for-none.md).
- [librdkafka left partitions unread after asking a former coordinator](offsets-from-a-former-coordinator.md).
- [librdkafka gives up on offsets if it loses its coordinator while it asks](a-question-lost-with-its-connection.md).
- [librdkafka keeps dropping its new coordinator after a commit at the former one](a-commit-that-drops-every-coordinator.md).
- [Sealed records were left out again and again](sealed-records-left-out-without-end.md).
- [Two consumers on one connection share one deadline](two-consumers-and-one-deadline.md).
- [franz-go's heartbeats miss one coordinator after another](heartbeats-that-miss-each-coordinator.md).
- [A leave was answered, but not logged](a-leave-that-was-not-logged.md).
- [One new topic ended a large pattern group](a-new-topic-that-ended-a-group.md).
- [KafkaJS kept to a follower that refused it](kafkajs-and-its-follower.md).
- [A slow consumer got none of a backlog in the log](a-backlog-that-was-passed-over.md).
- [A stuck member held up its group while coordinators changed](a-stuck-member-and-changing-coordinators.md).
- [A revival took the count of access changes back](access-rules-after-a-revival.md).
- [A retired or stalled broker served by its old rules for ever](a-retired-broker-that-serves.md).
- [A restarted broker obeyed users who had been deleted](old-access-rules-at-a-start.md).
- [A deleted user could change topics until an upgrade was finished](a-deleted-user-during-an-upgrade.md).
- [Revocations for everybody held each other up until an upgrade was finished](revocations-that-held-each-other-up.md).
- [Old disks gave out sealed offsets again](old-disks-and-the-archive.md).
- [An old disk from a time with one voter led alone](a-sole-voters-old-disk.md).
- [An old disk that heard nobody acknowledged records that were lost](an-old-disk-that-heard-nobody.md).
- [A sole voter did not name the learner that it waited for](a-learner-that-was-not-named.md).
- [A cluster that began small never got three replicas](growing-to-three-replicas.md).
- [What the fixes cost in speed](what-the-fixes-cost.md).
- [What version 5's cures cost the main job](what-version-5-costs.md). Timed in turn with the last build of version 4.
- [Halfway to twice the speed](halfway-to-twice-the-speed.md). Every run beside b988c235, where the gain came from, and what is left.
- [Suspicions that were refuted](suspicions-that-were-refuted.md), or had been cured.
- [`weir bench --delete-topics` deleted nothing](a-benchmark-that-left-its-topics.md).
- [A pause in the tests that returned too early](a-pause-that-returned-too-early.md).
- [A cold read of a deleted topic passed over records](a-read-of-a-deleted-topic.md).
- [A repair took the leaders of shards that had a majority](a-repair-of-full-logs.md).
- [A change that was made twice](a-change-made-twice.md).
- [A deletion that took the next topic of its name](a-deletion-that-took-the-next-topic.md).
- [Which faults Apache Kafka shares](controls-on-kafka.md).
- [Deletions that can be undone](undelete.md). Why a deleted topic stays in its shards.
- [A deletion that its client repeated](a-deletion-that-its-client-repeated.md).
- [A repeated deletion of a group, and one after thousands of other changes](deletions-that-may-be-repeated.md).
- [An empty group was said to have members](an-empty-group-that-was-called-in-use.md).
- [A member that commits as an outsider can give a new topic the old one's offset](a-member-that-commits-as-an-outsider.md).
- [Repeated deletions that the table missed](repeats-that-the-table-missed.md).
- [A connection that ended just after a deletion's answer](a-connection-that-ended-after-its-answer.md).
- [A Java client that stands still as it closes has its deletion obeyed twice](a-client-that-stood-still-as-it-closed.md).
- [A change that was given up within a second](a-change-given-up-within-a-second.md).
- [A change that lay at a stalled thread, with more behind it](a-change-at-a-stalled-thread.md).
- [A late retirement that ended the next drain](a-late-retirement.md).
- [A late change that undid a later one](a-late-change-that-undid-a-later-one.md).
- [Commands of `weir` that acted on an old view](commands-that-acted-on-an-old-view.md).
- [Room that added shards took from groups](room-that-added-shards-took.md).
- [Batches that stopped consumers](batches-that-stopped-consumers.md).
- [Bad records that were not named](bad-records-that-were-not-named.md).
- [The epoch of an offset that was found](the-epoch-of-a-found-offset.md).
- [Consuming a topic that was created again](consuming-a-recreated-topic.md).
- [A list that lacked a shard's groups](a-list-that-lacked-a-shards-groups.md).
- [Producing under a low limit](producing-under-a-low-limit.md).
- [Patterns that were read in the wrong syntax](patterns-in-the-wrong-syntax.md).
- [A group that was deleted twice](a-group-deleted-twice.md).
- [A change that was refused for its own success](a-change-refused-for-its-own-success.md).
- [APPENDs to a setting that were lost](appends-to-a-setting-that-were-lost.md).
- [A broker that was cut off from its peers kept its clients](clients-of-a-broker-that-is-cut-off.md).
- [The last broker sent its clients away, though the others were down](hanging-up-with-nowhere-to-go.md).
- [A proxy passed for the dead broker behind it](a-proxy-for-a-dead-broker.md).
- [A proxy that ends TLS hid the running broker behind it](a-proxy-that-ends-tls.md).
- [KafkaJS dropped records after a guessed leader](kafkajs-and-a-guessed-leader.md).
- [The records that KafkaJS drops were never acknowledged](what-kafkajs-drops.md).
- [A user with no ACL stopped other users' producers](waiting-fetches-that-held-the-budget.md).
- [One user's memory grew with its connections, without bound](memory-that-was-not-charged.md).
- [What a connection remembered was charged to nobody](tables-that-were-not-charged.md).
- [Answers to deletions outlived their connections, without bound](answers-to-deletions-that-piled-up.md).
- [One user could take the guard for KafkaJS's seeks from the others](a-full-table-of-rewinds.md).
- [Other groups could crowd a member out of the table of hang-ups](a-full-table-of-hang-ups.md).
- [One user took nearly every turn of a shard's group queue](turns-for-groups-that-do-not-exist.md).
- [One connection stopped every read of history on a broker](sipping-at-sealed-partitions.md).
- [One wrong clock deleted all history](one-wrong-clock.md).
- [Date by the clock, and expire late](date-by-the-clock-and-expire-late.md). One rule in place of the patches for wrong clocks.
- [A clock that was behind had good records blamed for being ahead](records-that-seemed-to-be-from-the-future.md).
- [A deposed leader called its voters' disks old](a-deposed-leader-that-called-its-disk-old.md).
- [Brokers that a shard had left were taken for its lost majority](a-majority-that-had-only-moved.md).
- [A broker said that it had another bucket than its peer, and had not](a-marker-of-a-dead-process.md).
- [An idle group's offset was dropped below the start](an-offset-below-the-start.md).
- [A caught-up group lost its offset after a disaster](an-offset-before-a-hole.md).
- [Commands ignored a time's zone](a-time-zone-that-was-ignored.md).
- [A leader that woke applied a retention that had been lengthened](a-retention-that-was-lengthened.md).
- [sarama ran out of attempts when a new leader did not know it](saramas-four-attempts.md).
- [sarama's Close hangs after a refused commit](closing-sarama-after-a-refused-commit.md). Why no broker can fix it.
- [Other records under the same sequence were called a duplicate](other-records-under-the-same-sequence.md).
- [A batch that a full log refused was overtaken on a slow link](a-refused-batch-overtaken-on-a-slow-link.md).
- [Another user's batch under a producer's id](borrowed-producer-ids.md).
- [Producer ids that were chosen to collide](colliding-producer-ids.md).
- [A duplicate was acknowledged with the retry's time](the-time-of-a-duplicate.md).
- [A retry whose records had other times was stored twice](a-retry-with-other-times.md).
- [KafkaJS lost a record to a like one that had overtaken it](kafkajs-overtakes-at-a-new-leader.md).
- [KafkaJS lost a record under the numbers of an acknowledged one, or ran out of retries](kafkajs-reuses-acknowledged-numbers.md). And when its retry must be refused.
- [One skipped batch cost KafkaJS its idempotence for good](kafkajs-skipped-once.md).
- [KafkaJS with an id from before the upgrade was refused for good](kafkajs-with-an-old-id.md).
- [A partition with over 8,192 producers could not be moved](moving-many-producers.md).
- [At the fleet's rate, one lost answer made a duplicate](retries-of-evicted-producers.md).
- [Evicted producers took three times a broker's `memory`](evicted-producers-and-memory.md).
- [A partition whose share of the producers was none](a-share-of-no-producers.md).
- [Evicted rows beyond their bound after a disaster](evicted-rows-after-a-disaster.md).
- [The simulated librdkafka kept a batch that had failed](a-simulated-client-that-kept-a-failed-batch.md).
- [Plain clients were taken for KafkaJS, and lost idempotence](clients-mistaken-for-kafkajs.md).
- [KafkaJS's consumer never returned from `disconnect`](kafkajs-spins-in-disconnect.md).
- [A refused copy of a stored batch held its producer up](a-refused-copy-of-a-stored-batch.md).
- [Copies from abandoned connections overtook an unknown producer's oldest batch](copies-that-overtake-an-unknown-producer.md).
- [A move and a disaster forgot a partition's producers](producers-lost-in-a-move.md).
- [A revival that a move overtook forgot the partition's producers](a-revival-that-a-move-overtook.md).
- [A shard without a leader was said to have nothing unsealed](unknown-is-not-nothing.md).
- [A consumer with one busy partition got nothing from its sealed ones](a-busy-partition-beside-a-sealed-one.md).
- [A bucket that was throttled by bandwidth stopped sealing altogether](a-narrow-bucket.md).
- [One unanswered PUT stopped sealing for 150 s](an-unanswered-put.md).
- [Memory grew with the log in an outage of the bucket](checkpoints-behind-a-backlog.md).
- [A backlog stopped draining after a damaged entry was repaired](a-checkpoint-from-before-the-log.md).
- [A damaged range that the leader had in memory was not sealed](records-in-memory-without-a-checkpoint.md).
- [One broker lost its way to the bucket, and stopped every producer](one-broker-loses-the-bucket.md).
- [A very tight throttle moves leads](leads-under-a-tight-throttle.md).
- [A lead moved as the archive caught up after an outage of the bucket](a-seal-that-waited-for-the-archive.md).
- [Two buckets were confirmed at once](two-confirmed-buckets.md).
- [A broker that came and went interrupted everybody's sealing](a-marker-that-was-forgotten.md).
- [Every broker stood aside for one that could only read](standing-aside-for-a-reader.md).
- [A rolling restart went past brokers that could not reach the bucket](a-rolling-restart-past-a-lost-bucket.md).
- [Replicas that were given up, and went on acknowledging](replicas-that-were-given-up.md).
- [A claim that nobody used, and that ended the catalog](a-claim-that-nobody-used.md).
- [A shard that was revived after its revival was called off](a-shard-revived-after-all.md).
- [A catalog that was revived after its revival was called off](a-catalog-revived-after-all.md).
- [A survivor that crashed in its revival, and dropped the last catalog](a-survivor-that-crashed-in-its-revival.md).
- [A log that was dropped before its revival was archived](a-log-dropped-before-its-revival-was-archived.md).
- [Maintenance that slept through a revival](maintenance-that-slept-through-a-revival.md).
- [A partition that was given back empty](a-partition-that-was-given-back-empty.md).
- [An old cluster that went on acknowledging after a restore](an-old-cluster-that-went-on.md).
- [Two restores of one archive](two-restores-of-one-archive.md).
- [Replicas that returned to a closed shard](replicas-that-returned-to-a-closed-shard.md).
- [A survivor that voted before it had read its catalog](a-survivor-that-voted-before-it-had-read-its-catalog.md).
- [A revived shard that gave an end from before its hole](an-end-from-before-the-hole.md).
- [Changes that were carried over in part](changes-that-were-carried-over-in-part.md).
- [A revived catalog that never gained a second broker](a-revived-catalog-without-voters.md).
- [A restore that looked only once](a-restore-that-looked-only-once.md).
- [A founding that was run again](a-founding-that-was-run-again.md).
- [A restored log that began at the wrong index](a-restored-log-at-the-wrong-index.md).
- [The times of a second restore](the-times-of-a-second-restore.md).
- [A copy of the bucket that lacked one object](a-copy-that-lacked-one-object.md).
- [What a restore from a copy gave up](what-a-restore-from-a-copy-gave-up.md).
- [Objects that a restore from a copy still named](objects-that-a-restore-still-named.md).
- [A late segment hid a late object from a restore](a-gap-that-hid-a-late-object.md).
- [A revival that only a snapshot showed](a-revival-that-only-a-snapshot-showed.md).
- [A restore from a copy that was older than a revival](a-copy-older-than-a-revival.md).
- [Two restores from like copies gave out the same ids, if those were ahead of the time](ids-ahead-of-the-time.md).
- [A segment that had just been pruned was called missing](a-pruned-segment-called-missing.md).
- [Before version 4, one revival that a copy lacks had its offsets used again](an-unseen-revival-before-version-4.md).
- [A deletion that only a snapshot showed](a-deletion-that-only-a-snapshot-showed.md).
- [A second restore used up the leader epochs](a-restore-that-used-up-the-epochs.md).
- [Revivals that looked like a restore had their offsets used again](revivals-that-looked-like-a-restore.md).
- [Nine restores from copies used up nearly all leader epochs](skipped-epochs-that-compounded.md).
- [An object that one partition lacked cost every topic its newer records](an-object-that-one-partition-lacked.md).
- [A restore from a copy leaves holes among the records that it keeps](narrow-holes.md).
- [A late index object over a salvaged range stopped a restore](a-late-index-over-a-salvaged-range.md).
- [A second restore gave too late a time for an object that was older than both snapshots](a-late-object-older-than-both-snapshots.md).
- [A batch that a restore kept was stored twice if its retry followed that of a lost one](a-retry-that-followed-a-lost-batch.md).
- [Retries were stored twice if a stand-in's donor ended in a hole](a-donor-that-ended-in-a-hole.md).
- [librdkafka reported a batch as delivered that a restore had lost](a-later-retry-that-acknowledged-a-lost-batch.md).
- [A restore from a copy lost every group's offsets](a-stand-in-without-groups.md).
- [A restore from a copy left a group where no request reached it](a-group-out-of-reach-after-a-restore.md).
- [A restore from a copy could leave a group in two shards](a-group-in-two-shards-after-a-restore.md).
- [A retry after a restore from a copy is stored twice](a-retry-after-a-stand-in.md).
- [Readers stick at old records whose deletion overtook its segment](a-deletion-that-overtook-its-segment.md).
- [A restore's time is too late for offsets that come from an older checkpoint](a-time-that-a-stand-in-does-not-keep.md).
- [A late object that was about to expire stayed in a restored catalog](a-late-object-taken-for-expired.md).
- [A restore from a copy obeyed another cluster](a-restore-that-obeyed-a-stranger.md).
- [Another cluster's snapshot hid a late object](a-stray-snapshot-that-hid-a-late-object.md).
- [A catalog that no disk could read](a-catalog-that-no-disk-could-read.md).
- [A catalog that was borrowed from an old copy of the bucket](a-catalog-from-an-old-copy.md).
- [A late copy of a join gave a partition two owners](a-late-copy-of-a-join.md).
- [A group read nothing for 45 s after its topic was created again](an-expulsion-that-was-not-logged.md).
- [A group that rebalanced while its topic was gone never read the next one](a-rebalance-without-the-topic.md).
- [The look for unread topics could stop other users' groups, and missed some topics](looking-for-unread-topics.md).
- [Expulsions stopped other groups, and a flood left leavers unanswered](paying-for-roll-calls.md).
- [One key that was never answered stopped a shard's sealing](one-key-that-never-answers.md).
- [An empty segment beyond a gap kept a broker from starting on a full disk](an-empty-segment-beyond-a-gap.md).
- [The local bucket showed an object before its name was on disk](an-object-shown-before-its-sync.md).
- [Names and retirements waited for shards that could not start](waiting-for-a-shard-that-cannot-start.md).
- [A lost shard got no advice](a-seed-that-was-never-taken.md), because a retired broker had never taken its seed.
- [A secret whose change was abandoned still opened every password](the-lock-of-an-abandoned-secret.md).
- [More shards were accepted than the brokers could carry](more-shards-than-brokers-can-carry.md).
- [A late write of an earlier cluster landed in the next one's archive](a-late-write-of-an-earlier-cluster.md).
- [A broker acknowledged records into deleted files](deleted-log-files.md).
- [An unreadable disk flooded the broker's messages](a-flood-from-an-unreadable-disk.md).
- [Reads that failed for a while destroyed records](reads-that-failed-for-a-while.md).
- [Deleted files were given up while they could not be read](deleted-files-that-could-not-be-read.md).
- [Files that were deleted again during a wait were not put back](files-that-were-deleted-twice.md).
- [A failed sync left the mark, if it came while a deleted file was put back](a-failed-sync-of-a-copy.md).
- [A full log ended its broker when reads failed for a moment](no-room-while-reads-failed.md).
- [The tests did not notice a missing sync, or a failed write that was acknowledged](syncs-that-no-test-watched.md).
- [Changes were lost when a revival of the catalog was called off twice](changes-after-a-second-claim.md).
- [Survivors of two incarnations](survivors-of-two-incarnations.md).
- [A move that waited for a cut](a-move-that-waited-for-a-cut.md).
- [A hand-over that the catalog had no room for](a-hand-over-without-room.md).
- [Producers that fitted in no log stopped their partition](a-hand-over-that-never-fits.md).
- [An arrival filled its log, and was not cut](an-arrival-that-filled-its-log.md).
- [The balancer chose the same partition for ever](a-balancer-that-never-gave-up.md).
- [Moves paused producers and were soon undone, while a sick leader stayed](moves-that-were-soon-undone.md).
- [A lead went home whenever its log had drained](a-lead-that-went-home-whenever-its-log-had-drained.md).
- [With a short `balance.after`, leads chased every burst](leads-that-chased-every-burst.md).
- [While a broker stayed down, every burst moved leads or partitions](bursts-while-a-broker-stays-down.md).
- [Room that the catalog and a shard both held](room-granted-twice.md).
- [Logs that had filled a shared disk gave none of it back](logs-that-keep-a-shared-disk-full.md).
- [A crash cost a new shard's replica its vote](a-seed-that-lost-its-vote.md).
- [Two seeds that could pass for more than they were](seeds-that-outlived-their-reason.md).
- [A move that an outage of the bucket catches](a-move-caught-by-an-outage.md).
- [A hole that came after the simulator's oracle expected it](a-hole-that-came-after-its-era.md).
- [Two runs that failed by the simulated operator's fault](faults-of-the-simulated-operator.md).
- [A repair that waits for a short disk](a-repair-that-waits-for-a-short-disk.md), which is fixed in part.
- [A revived catalog was not recognised once it had pruned its archive](a-claim-before-pruned-segments.md).
- [A lead swung between a short disk and an old copy of the catalog](a-lead-between-a-short-disk-and-an-old-catalog.md).
- [A sole voter's good disk called itself old](a-good-disk-that-called-itself-old.md).
- [An earlier build that led a superseded catalog kept it from being revived](an-old-build-that-led-a-superseded-catalog.md).
- [A founder's old disk that was rejoining as a learner called itself a fork](a-learner-that-called-itself-a-fork.md).
- [A draining follower read replaced entries](a-drain-that-read-replaced-entries.md).
- [A stop whose last write was slow left neither mark nor proof](a-stop-whose-last-write-is-slow.md).
- [A start on a full Btrfs erased the mark](a-start-on-a-full-btrfs.md).
- [A full `log.mark_dir` ended a broker of 200 replicas](a-full-mark-dir.md).
- [A growing log ended its broker for want of files](a-log-that-ran-out-of-files.md).
- [A first start on a full disk fixed tiny segments for good](a-first-start-on-a-full-disk.md).
- [A start took small segments that it could not read for empty](small-segments-that-cannot-be-read.md).
- [A passing lack of threads ended a broker](a-passing-lack-of-threads.md).
- [An unread standard error froze a broker](a-standard-error-that-nobody-reads.md).
- [A leader that could not read its disk kept its lead](a-leader-that-cannot-read-its-disk.md).
- [Silent name servers stalled reads of the log](silent-name-servers.md).
- [Without `fallocate` the log owned no space](a-file-system-without-fallocate.md).
- [`weir dev` did not start after an early power cut](weir-dev-after-a-power-cut.md).
- [Settings that cannot work were accepted](settings-that-cannot-work.md).
- [A duration that meant "never" stopped an upgrade](durations-that-mean-never.md).
- [A stop lost its last message](a-stop-that-lost-its-last-message.md).
- [A producer outlived its test, and created a topic in another](a-producer-that-outlived-its-test.md).
- [A test's full disk did not stay full](a-full-disk-that-did-not-stay-full.md).
- [A start misread a log whose entries a repair had moved](a-repair-that-moved-entries.md).
- [A test's commit met a split, and librdkafka gave up](a-commit-during-a-split.md).
- [A test logged in before the port had opened](a-login-before-the-port-opened.md).
- [A bucket that shared a wrong clock vouched for it](a-bucket-that-shared-a-clock-that-was-behind.md).
- [Partly open: a rightly dated record seemed too old, though every clock was right](a-right-record-that-seemed-too-old.md).
- [A catalog's revival dropped a change that its survivor had confirmed](a-change-that-its-survivor-forgot-was-committed.md).
- [A shard that a fork had sealed over took a record](a-forked-shard-that-took-a-record.md).
- [The balancer never acted on a load with lulls](a-load-with-lulls.md).
- [Partly open: a group that never used a transaction held back trims after a revival](a-plain-group-that-held-trims.md).
- [A shard without recent transactions marked no member after a revival](a-quiet-shard-marked-no-member.md).
- [A restore that was tried on a backup hid all that was copied there later](a-restore-that-was-tried-on-a-backup.md).
- [`--from-era` gave up later eras without a word, and a dry run hid a second history](eras-that-were-given-up-in-silence.md).
- [The last seal does not always tell a rehearsal from the real history](a-rehearsal-and-its-last-seal.md).
- [A restore guesses nothing](a-restore-guesses-nothing.md).
- [An empty shard spoiled a restore's advice](an-empty-shard-in-a-restores-advice.md).
- [A store that began to overwrite](a-store-that-began-to-overwrite.md).
- [Open: a growth stalls if two new brokers were started before it](two-brokers-that-started-before-a-growth.md).
- [A restore went by its own backup window, and not by the cluster's](a-restore-with-a-shorter-window.md).
- [A retry that names no member took its group past lost output](a-retry-that-names-no-member.md).
- [The steps for a cluster that was restored from lost half a transaction](a-runbook-that-lost-half-a-transaction.md).
- [A test read sealed records while the bucket was down](a-test-that-read-sealed-records-without-the-bucket.md).
- [Trims still took input that a group had to read again](a-trim-up-to-a-lost-commit.md).
- [Open: some classic groups read added partitions only after five minutes](added-partitions-and-cached-metadata.md).
- [Open: librdkafka's abort hung for a minute after a pause, and then ended its producer](an-abort-that-came-after-the-timeout.md).
- [`weir transaction abort` waited 30 s for a fence that could not come](an-abort-that-waited-in-vain.md).
- [Late offsets passed for the next transaction's, since their age did not grow on the way to the shard](an-age-that-did-not-grow.md).
- [An empty broker joined a rehearsal's leftover](an-empty-broker-that-joined-a-rehearsal.md).
- [An answer left before the bucket had its deletion](holding-an-answer-for-the-bucket.md).
- [kafka-go starved under a quota that it shared](kafka-go-under-a-shared-quota.md).
- [A partition that was added to a recreated topic had lower leader epochs](lower-epochs-of-an-added-partition.md).
- [kafka-python kept its old positions as a newcomer, and its group skipped a recreated topic's start](positions-that-outlived-a-membership.md).
- [A kafka-python member that seeks was put out four times for each partition](four-refusals-for-each-partition.md).
- [A false refusal of kafka-python, and two hangs of its own](kafka-python-after-a-recreation.md).
- [The status advised a revival that could not yet succeed](revivals-advised-in-the-wrong-order.md).
- [The simulator demanded a commit while most clocks were a year behind](seeds-187-and-191.md).
- [Over a slow bucket a log holds twice as much as it did](what-the-looks-cost-over-a-slow-bucket.md).
- [A late copy of an aborted batch was stored after an undeletion](a-late-copy-after-an-undeletion.md).
- [A recreation came back below its namesake's new offsets](a-recreation-that-came-back-late.md).
- [Shards that crowded three short disks were not spread again](shards-that-crowded-three-short-disks.md).
- [Overlapping writes hid a failure, and damage on a single broker](two-flaws-of-overlapping-writes.md).
- [Overload caused elections](overload-and-elections.md).
- [Bringing clients back from a silent machine](a-silent-machine.md).
- [A link copied past a tombstone that had expired](a-tombstone-that-a-link-missed.md).
- [A link that had not heard of a promotion changed the live topic](a-link-that-missed-a-promotion.md).
- [A copy that Weir's retention had thinned was promoted](a-thinned-copy-was-promoted.md).
- [The way back made Kafka delete 83 of 90 days](the-way-back-lost-history.md).
- [A link's status and promotion passed what they had not checked](a-status-that-checked-less.md).
- [A link gave back a right that was revoked on Weir](a-link-gave-rights-back.md).
- [A leader that had missed a promotion refused a producer for good](a-final-refusal-after-a-promotion.md).
- [A link refused certificates and properties that Kafka's tools take](files-that-kafkas-tools-take.md).
- [A link kept addresses, and gave every call ten seconds](a-link-that-kept-addresses.md).
- [Two brokers took one producer's batches](two-brokers-took-one-producers-batches.md).
- [A request that its client had given up undid what came later](a-request-that-was-given-up.md).
- [Revoked certificates went on working](revoked-certificates-that-went-on-working.md).
- [A user with Alter made itself a super user](a-user-who-made-itself-a-super-user.md).
- [Requests that were sent ahead outlived their token](requests-that-outlived-their-token.md).
- [Guesses were unlimited where their user had logged in](guesses-at-a-known-address.md).
- [Secured brokers sent the names of groups in the clear](brokers-that-talked-in-the-clear.md).
- [The bucket's key and the records could be read by other local users](secrets-that-local-users-could-read.md).
- [No alert paged when every broker was down](no-page-for-a-dead-cluster.md).
- [The chart wrote a setting twice](a-chart-that-wrote-a-key-twice.md).
- [Downloads stalled acknowledgements](downloads-that-stalled-acknowledgements.md).
- [A frozen leader reordered librdkafka's records](a-successor-beside-a-listed-leader.md).
- [The help for a silent leader's clients stalled those of healthy ones](help-that-stalled-healthy-partitions.md).
- [A restore took trims from the segments that it gave up](trims-from-segments-that-were-given-up.md).
- [After a restore from a copy, an exactly-once group skipped input](a-group-that-skipped-after-a-copy.md).
- [An aborted record was read after a restore from a copy](an-abort-that-only-a-later-checkpoint-had.md).
- [A restore from a copy hid half of a committed transaction](half-a-transaction-that-a-restore-hid.md).
- [A check passed a restored backup without reading it](a-check-that-went-on-after-a-restore.md).
- [A restore took a truncated object for present](an-object-that-was-cut-short.md).
- [The rescue stopped at a record that had been compressed](a-rescue-that-stopped-at-a-large-record.md).
- [A dump of a table lacked keys that had a value all along](a-dump-that-compaction-overtook.md).
- [An unreachable provider's keys were trusted for ever](keys-that-were-trusted-for-ever.md).
- [A follower that was named as the leader did not behave as one](a-stand-in-that-sent-its-readers-away.md).
- [A topic that existed was called unknown](a-new-topic-called-unknown.md).
- [kafka-python ended if it started just after a broker had stopped](kafka-python-and-a-stopped-broker.md).
- [A distant consumer that was once behind never catches up](a-distant-consumer-that-never-caught-up.md).
- [Sealing all but stopped when the way to the bucket became longer](a-path-that-became-longer.md).
- [A leader that stalls for a second still reordered librdkafka](a-leader-that-stalled-for-a-second.md).
- [Readers that had hung up held up another user's replay](readers-that-had-gone.md).
- [One request about topics' settings took 600 MiB](answers-with-every-setting.md).
- [One sick server of the bucket stopped sealing](a-sick-server-of-the-bucket.md).
- [librdkafka stopped on a new topic whose namesake had come back under another name](a-namesake-that-came-back-renamed.md).
- [A mapping rule with a hyphen after a class was refused](a-hyphen-after-a-class.md).
- [The front reached no broker that also had an IPv6 address](a-front-that-preferred-ipv6.md).
- [With many busy partitions, a broker passed its `memory` by far](memory-with-many-partitions.md).
- [Readers behind a long backlog deposed one leader after another](look-ups-behind-a-backlog.md).
- [A restore unfolded the index of the whole backup window](a-restore-that-unfolded-the-window.md).
- [After an outage, a broker rewrote all of its log's space twice an hour](filler-without-end.md).
- [A broker that kept stalling held librdkafka's Metadata at the healthy ones](metadata-held-by-a-stalling-broker.md).
- [After another broker's hiccup, a leader that kept stalling was never named](stalls-excused-by-anothers-verdict.md).

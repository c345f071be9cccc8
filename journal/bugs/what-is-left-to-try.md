# What is left to try for the known losses, wrong answers and leaks

At 3e6cb107 the documents and this journal admitted 26 of them, some as known issues and some as limits. To call one a limit is no cure, so each was judged again at ef2148d1.
That was done by reading the earlier attempts and the code. Nothing was built or run, so a cure that is named here may still fail.

One was fixed, eight had no cure, and seventeen had a cure left to try for at least a part. This is what has become of those seventeen:

| items | outcome |
|---|---|
| 2, 3 | [Fixed](half-a-commit-after-a-disaster.md). |
| 4 | [Groups are taken back](a-revival-left-groups-past-their-output.md), and [lost markers are worked out](markers-that-a-restore-made-up.md) where the checkpoints allow. |
| 9 | [Fixed](a-restore-that-lost-nothing-repeated-input.md). |
| 14, 15 | Fixed, as they say below. |
| 16, 17 | [Fixed](erasure-by-revisions.md). |
| 1, 12, 13 | Fixed in part. The rest is a known issue. |
| 6 | [Fixed in part](what-a-disaster-undid-though-the-bucket-answered.md). A group's deletion and a shorter retention are still answered before they are archived. |
| 7 | [Fixed in part](deletions-that-reach-a-restored-copy.md). |
| 5 | [No cure keeps the other promises](replicas-that-cannot-know-they-were-given-up.md). |
| 8, 10, 11 | Read again. Nothing was built. |

## Fixed since

**A name's new owner could undelete and read the former owner's topic.** 324b42f4 [fixed it](a-names-new-owner.md).

## A cure is left to try

### Lost data

1. **A damaged log takes a forked history for its own.** [A refusal was built and undone](two-logs-that-were-cut-alike.md#what-is-left), and the two disks were said to be the same byte for byte.
   That is true only if the damage takes the entries' headers too. The test flips one bit of a payload, and the entry's header still has the payload's checksum.
   Since cluster version 5 the digest goes by just that checksum and the length (`types/log_digest.rs`). **Try:** run the digest over the headers of damaged entries, and compare it before the bucket's checkpoint is taken.
   That cannot help where the headers are lost, or in entries of version 4, whose digest reads the payload.
2. **A revived coordinator aborts a transaction that another shard shows as committed.** `IdState::lose_track` still aborts whatever is open, and asks nobody. No cure was attempted.
   **Try:** ask the participants first, and commit if any has a commit marker. A restore can read that from all the shards' checkpoints and sealed markers.
3. **A restore aborts a committed transaction's part whose marker was lost.** `IdState::fate_of` still answers "abort" for whatever has left its eight runs of commits. No cure was attempted.
   **Try:** keep a run until every shard has sealed its markers, and make an id wait while it has too many.
4. **A disaster tears transactions.** There are three parts.
   - The tear has no cure. One part is lost, and the other is sealed and may have been read. To hide it would lose sealed records.
   - After a revival, a group on another shard can skip input. 8d9067f1 made the report name such groups, which is a warning only. **Try:** have the other shards take those offsets back, as a restore does.
   - `--skip-missing` can show aborted records, since a missing object takes its list of aborts along. 3f3885b9 aborts what was open at the gap, as far as the gap has offsets for markers. **Try:** give up the others' offsets too.
5. **Replicas that were given up acknowledge records, which are lost.** 4502e7f0 and a8359bf0 stop them once a follower knows. Those that reach neither the bucket nor anybody who knows see only an outage, and carry on.
   **Try:** a lease that the bucket renews, and that a restore or a revival waits out. Leases were rejected for reads and for starts, and none was built.
   It would trust the clocks' rates, and stop producers in an outage of the bucket that outlasts it. What was acknowledged within the lease would still be lost, unless every acknowledgement waited for the bucket.
6. **A disaster takes groups' offsets back, and undoes deletions and revocations.** What only the lost disks had cannot return. But `Shard::unsealed_bytes` counts only records, so an operator who waits for 0 can still lose commits.
   **Try:** count unsealed commits too. And while the bucket answers, acknowledge a deletion or a revocation only once it is archived.
7. **The lost cluster's deletions reach a restored copy,** if [replication goes on](../eras.md). No cure was attempted.
   **Try:** have the restore write the checkpoints and index objects that it needs under its own generation's names, which the lost cluster never deletes. That covers the loss that was seen, of a checkpoint.
   Data objects that the lost cluster had released would still go, unless all were copied.
8. **A KafkaJS batch that is just like the one before is dropped,** if a retry hung at a broker that never led. [Two cures failed](kafkajs-reuses-acknowledged-numbers.md#where-there-is-no-sign).
   **Try:** the third of that entry, which was not built: doubt batches also while any broker is silent or cut off. It trades the loss for more errors and repeats after each restart, so measure both.
   It can only be such a trade. While a broker is silent, the leader sees B, and then B's bytes on a new connection. That is a retry if B's answer was lost, and a new send if an earlier batch failed at the silent broker.
   Nobody whom the leader reaches knows which, so success is false of one history, whether it stores the batch or not. Only 46 is true of both. The cure has since been built. It failed the plain retry after any broker's restart, and was not kept.

### Wrong answers

9. **A restore that lost nothing takes groups back by minutes.** `Shard::first_checkpoint_after` still falls back on one shard's checkpoint alone.
   **Try:** [compare all the shards' checkpoints](../transactions.md), and keep the offsets of the transactions that are whole.
10. **A retry that comes after its producer was forgotten is stored twice.** Cluster version 5 [ended eviction by count](../one-table-of-producers.md), so after the upgrade that takes ten minutes at least.
    Bounded memory cannot know every retry, and [two refusals failed](a-share-of-no-producers.md#a-retry-can-outlast-any-share). But that argument leaves out the bucket.
    **Try:** keep forgotten rows there, and look up an unknown producer before its batch is taken. That is a new format, and such producers would wait out an outage of the bucket.
    Nothing cheaper can work. Of N producers, any subset may have had its only batch stored and its answer lost. When all retry, each subset needs other answers, so a broker needs N bits, and N has no bound.
    To refuse whoever may have been forgotten stops every producer that was only idle. Kafka 4.4 was run as a control, and stored the retry again once `producer.id.expiration.ms` had passed. The bucket's table was not built.
    A second reader agrees that only that table could cure it. `test_a_retry_that_comes_after_its_producer_was_forgotten_is_stored_once` is expected to fail.
11. **Some answers differ from Kafka's.** Of [that list](../answers-held-against-kafka.md), DescribeProducers has since been served. The refusals of settings are true answers, since Weir would not honour them. The probes were not run again.
    **Judged again, by reading:** none of the rest says anything untrue. Groups, loggers and clients' metrics are described with no settings, and have none. A name of over 255 bytes gets no answer, by [a documented bound](../../docs/security.md#what-a-client-can-cost).

### Leaks

12. **A broker that hears no other keeps revoked users and ACLs.** It can serve no record, since a read needs a quorum, but it let such a user log in and describe topics.
    **Partly fixed:** after some seconds it describes rules and settings only to `admin`. To deny logins and Metadata too [ended stock clients](old-rules-at-a-broker-that-is-alone.md), and was undone.
13. **Passwords reach the admin port in clear, and nothing limits guesses across connections.**
    **Fixed:** [that port has TLS, and guesses are slowed down](passwords-in-the-clear-and-guesses.md). A guesser at the real user's address cannot be told from that user, and so is not limited. Encryption at rest and an audit log are missing features, and were not judged.
14. **Another user can make a producer's sends fail, if its id is older than cluster version 4.** `ProducerId::in_name_of` left an id alone if it has no owner.
    [This is fixed](an-old-id-for-each-user.md) from cluster version 6.
15. **Several users together can take the groups' room.** fee86501 gave running groups a reserve. **Fixed:** [the last eighth](several-users-and-the-groups-room.md) is kept for users who hold little. No rule holds against any number of users.
    That a user with Alter on the cluster [makes users faster than they are deleted](putting-off-a-revocation.md) has no cure: it is what that right means in Kafka, and one denial ends it.
16. **Expired records stay in an object that they share.** [Three attempts](erasure-among-hundreds-of-topics.md) to give every topic its own objects failed.
    **Try:** [copy the live records out](erasure-beside-a-lengthened-neighbour.md), or encrypt each topic under a key that can be deleted. Either is a new format for the bucket.
17. **So does a purged topic,** for ever if its neighbours never expire. The cause and the cures are the same.

## No cure is possible

Each argument gives two histories that the brokers cannot tell apart, and that need different answers.

- **A rollback goes unnoticed.** Take a single broker, or a machine with its memory, at some moment. In one history it is only stopped or paused there. In the other it acknowledges more records, seals none, and is put back.
  Disk, memory and bucket are the same. Only a peer that has the records can tell, and a single broker has none. To wait for every peer after every pause would give up running on a majority.
  Two disks that are put back at once may have been the only ones with the records. A false vouch is the same command as a true one. 7646e9dc cured the part that could be told, where the bucket has gone on.
- **A restore with too low an era reuses offsets.** The same copy and the same command may be the first restore, or follow one that left no trace in that copy. The second must choose higher offsets than the first, from the same input.
  [The clock and a random band](../eras.md) do not make offsets rise. a8359bf0 cured the part in which the flag was only [left out](the-original-bucket.md).
- **A disaster leaves a hole, and a revival can show one record at two offsets.** Nobody who is left knows how many lost offsets were read, so to go on densely may reuse them.
  A survivor's last entries may have been acknowledged, or replaced by a later leader's that were read. To drop them loses records in the first history, and to keep their offsets gives one offset two records in the second.
  So they move, and franz-go's report of a loss is true of the second history. Kafka's tools subtract two offsets, so a hole between them counts as lag. 6b724fc3 cured the part in which [every disk has the entries](records-that-every-disk-had.md).
- **KafkaJS's retry gets 46, although it is stored.** The brokers see a batch, and then its bytes on another connection. That is its retry if its answer was lost. It is a new send if an earlier one failed without reaching any broker.
  Success without storing loses the second, and storing repeats the first. [Only an error is true of both](kafkajs-reuses-acknowledged-numbers.md#where-there-is-no-sign). Timestamps do not tell, since KafkaJS sets them anew at each attempt.
- **A KafkaJS send that spans brokers is stored twice.** After that 46, the same bytes come once more. They are KafkaJS's retry if it heeded another broker's failure first, and the application's next send if it heeded the 46.
  The order in which answers reached the client is known to no broker. Both ways of refusing it again were built, and failed new sends.
- **A client that is taken for KafkaJS has its gaps and old repeats stored.** It sends the very requests that KafkaJS sends, and KafkaJS offers a refused gap for ever.
  So a broker takes both or ends KafkaJS's producer. [Two narrower rules](clients-mistaken-for-kafkajs.md) were built, and each failed KafkaJS's sends.
- **KafkaJS's seek back is lost if its coordinator dies.** The commit of a seek and a harmless late commit are the same bytes, and so are the join and the question that follow. Offsets may not go back, so a broker answers both or ends both.
  [Three ways to end both](a-seek-over-a-broken-connection.md) were built, and each ended sound consumers. If the commit never arrives, no broker hears of the seek at all.
  Cluster version 7 takes the first of those ways, now that a group can [allow rewinds](../a-rewind-in-one-step.md).
- **KafkaJS's `fetchOffsets` is refused for a minute after a member was killed.** A monitor with that member's user, address and client id asks just what the member would ask on a new connection.
  To answer it is to let a member whose connection broke skip records in silence. A shorter time would only move the line between the two.

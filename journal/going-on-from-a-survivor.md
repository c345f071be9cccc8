# Reviving a shard or the catalog from a surviving replica

## The problem

A review wiped two of the catalog's three voters in a cluster whose shards mostly kept their majorities. The only remedy was a restore
onto empty disks, and 1,000 of 6,000 acknowledged records came back. With nine brokers, 3 of the 36 pairs of disks do that. Yet every
broker had a copy of the catalog. `weir revive` had the same fault for a shard: it started from the bucket and dropped the third replica.
And the status recommended both.

The simulator could not see it. Its operator sent the command that the test's author had in mind, and its oracle forgave everything unsealed.

None of the options below was timed: they differ in what they lose. Those that were not chosen were only reasoned about.

## A shard

| option | for | against |
|---|---|---|
| Force the survivor to be the only voter, as etcd's `--force-new-cluster` does | Needs no bucket. | The old voters share its log's name and can outvote it. The hole would lie in unsealed records, where neither the ledger nor a restore expects one. |
| Seed a new incarnation with the survivor's log | The old voters are fenced. | The same hole, and a second way to seed. |
| **Have the survivor seal its log, then revive from the bucket** | Holes stay at the sealed end, and nothing new starts a log. | The shard is down until its backlog is uploaded. |

The third was chosen. A revival needed the bucket anyway, since a hole must be archived before it is shown.

**The last entries.** A follower has an entry before it hears that it is committed, so its last few were probably acknowledged. But it cannot
know: the leader may have died before its own write, and the other two gone on without those entries while this one was cut off. The two
cases leave the same disk. At their own offsets the records might reuse some, and dropping them would lose what could be kept. So they are sealed
just beyond the hole, in order. A consumer that had read them sees them twice. To keep these few, the survivor first takes any commit
that another broker, the last leader's report or the last seal proves for an entry that it holds.

## The catalog

The survivor's copy and the archive can each be ahead of the other. Going on from the copy alone would be worse than the restore: it may lack
seals whose ranges the shards have dropped, and the keeper would delete those objects as orphans. So the survivor replays the archive,
appends what only it has, and claims the next slot. The new catalog is that replay, so no moment exists at which it must be kept from deleting.

The first idea for fencing the old voters was a jump in the term. That is not enough: one message with the new term lets them elect a leader above
it. So the catalog has an incarnation, which every message carries, and whoever hears of a later one drops its log. A new generation would have
done that too, but generations do not talk at all, and the old voters may hold a third of the shards' replicas.

**Briefs from lost commands** were the hard part. A shard may have logged a topic, and acknowledged records for it, that neither the survivor nor the archive
knows. The next brief would drop them.

| option | against |
|---|---|
| Brief only what is archived | A topic that is created while the bucket is down would take no records. |
| Brief only what a majority of the shard's brokers has in its catalog | A round of messages before a new topic's first record, and no help if the old voters never stopped. |
| Put every unarchived command in the brief | Up to 16 MiB. |
| **Put the unarchived topics in the brief, and have the shard give them back** | A few bytes a partition, while the archive is behind. |

Hand-overs take the first option, since a move needs the bucket anyway. That adds one PUT to the pause. Giving a hand-over back was sketched, and dropped:
source and target would have had to agree on an epoch that only the lost catalog knew.

Three more were found on paper, by going through every command:

- A lost deletion brings a topic back, and a shard would open it again at offset 0. Inferring deletions from the topics missing in a brief fails when the
  catalog is revived twice, and would delete a live topic. So deletions are listed.
- A seal that was waiting for any catalog could reach the new one before its topic, and be taken for a deleted topic's. The catalog rejects it meanwhile.
- After a lost cancellation, a deposed leader's hand-over would be accepted while the source took records. So a revival cancels every move.

## Advice

Each replica used to word its own advice, from what it alone knew. Now every broker announces what it holds of each log, and one function
makes an `Advice` of that. It has two parts: whom to bring back, and a last resort. The status prints it, `weir revive` obeys it, and so does the simulator's
operator, in every run. The oracle reads the surviving disks itself, and forgives only what none of them holds.

## What the simulator then found

Ordinary plans found nothing in 600 seeds. With the catalog lost in every run (`--survivors`), 7 of 500 failed, and later 4 of 300.

| what happened | why | cure |
|---|---|---|
| Deleted records came back. | A raised log start was lost with the catalog. I had judged that harmless, since the ledger keeps it, and forgot that a move does not. | Shards give starts back too. |
| A survivor's last entries were dropped. | It did not know that a range was committed which the lost leader had sealed, so it took itself for behind. | A log that ends in that leader's term agrees with all that it sealed. |
| A revived catalog waited for ever. | Its only voter rebooted, and no advice covered that. | It is advised to vouch. |
| A revival never began. | The survivor had once been denied the bucket, and only the lost voters could clear that. | A later success counts. |
| Two brokers sent messages without end. | The only voter left the lead to others, for the same reason. | An only voter stands. |
| Revived shards were never seeded, or never uploaded. | A broker that was chosen as a voter died before it got its vote, and both waited for it. | A revived catalog counts those that are up. |
| A removed replica reported no leader for ever. | It had stood just as it was removed, and ignored rulings of a lower term. This was older than revivals. | Its log shows that the ruling is current. |

Seven bugs were then planted (`scripts/plant.toml`), and `--survivors --reshaping` caught each. Four of them fail only 1 seed in 100: a topic that is not
given back, a hand-over shown too early, old voters that are heard, and last entries that keep their offsets. The first has a story of its own, and the second a test in the catalog.

## Whether a survivor's log leads up to the last seal

The cure in the second row above guessed from the term in the seal's object key. That is the term of whoever *uploaded* the range. So a survivor still lost its
acknowledged entries if a leader that it never heard of had sealed an earlier range, or if a replica had sealed without a leader. This was first written down as a limit,
and the oracle was taught to forgive it. That was wrong: the survivor had the records.

| option | against |
|---|---|
| Apply the survivor's later entries to the bucket's checkpoint, and put them beyond the hole | If its log had been replaced, an old leader's briefs and deletions of offsets would meet a newer ledger. |
| Compare the survivor's own checkpoint at that entry with the bucket's | Two builds need not encode a ledger alike. |
| **Record the term of each range's last entry**, as a Raft snapshot does | A few bytes a seal. |

By Raft's log matching the answer is now exact. A log that has that entry is committed up to it, and one that has another there holds nothing later that was ever
acknowledged. The same position lets a replica take the bucket's checkpoint in place of a damaged entry that is sealed, which used to cost a survivor all that followed.

## The plan that a dry run prints

The command has one `--plan` for each log, such as `shard=4/incarnation=0/from=2/keeps=7.905/lacks=0/gone=0,1`.

| part of a plan | meaning |
|---|---|
| `incarnation` | The incarnation that is given up, so the command revives the log only once. |
| `from` | The survivor. If a better copy has turned up since the dry run, the revival goes on from that one. |
| `keeps` | The term and index of the survivor's last entry. For the catalog, it is 0 and the version of the survivor's copy. |
| `lacks` | How many of the entries that the last leader reported the survivor does not have. |
| `gone` | The brokers that are down, and are given up with whatever they hold. |
| `despite` | The brokers whose better copies you have passed over with `--from`. |

The command is refused only if more would now be lost: another broker is down, or the survivor has less or lacks more. It first waits 10 s, in case a broker is only restarting.

| | keeps | gives up |
|---|---|---|
| `--catalog` | the newest copy on any broker, if one can be read, the archive, and every shard's log | changes to users, ACLs, settings and unused topics that are in none of those. Repeat your last ones. |
| `--shard` | what is sealed, and all that the best surviving replica has | records and group offsets that only the lost replicas had |

A revived shard's partitions continue 2³² offsets further on, so that no offset is used twice. The survivor's very last records may be found
just after that hole, where a consumer reads them a second time. The shard serves again once the survivor has uploaded its log.

A revival may be interrupted, and run again. One whose log finds a leader meanwhile is called off, and so is one whose survivor is restarted. If it had
already claimed the archive, the catalog revives itself, with every change that it has made since. If a broker is missing, it waits, and the status says what to do.

`weir vouch` is refused for an empty disk and for a damaged log. In a cluster of several brokers, it is also refused for a disk that names no other voter. After an interrupted `weir grow`, it is refused until the bucket has shown how far the growth came.

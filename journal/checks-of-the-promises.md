# Checks of the promises

What each check found, newest first. [tests/PROMISES.md](../tests/PROMISES.md) numbers the promises, and has their present verdicts.
The first three sections use its ids. The others use those of the list before it, which `git show 3e6cb107:tests/PROMISES.md` prints.

## Look-ups in a new topic

| commit | runs of the tester's checker | runs of `scripts/chaos` | faults | records acknowledged |
|---|---|---|---|---|
| 839e4a58 | 8 | 2 | 108 | 14.4 million |
| 76bc5fba | 4 | 2 | 70 in the checker's runs | 6.1 million in those |
| 2cdf975f | 5 | 1 | 82 in the checker's runs | 9.8 million in those |

These were release builds on a crowded machine. The direct questions of the checker's tour and all 77 cases held, and the check noticed all 43 records that were doctored to test it.
No claim demands that a transaction's offsets survive a disaster, so that was checked by hand in three runs.

**One run broke a claim** (seed 8121 of `scripts/chaos`). [A follower passed on its leader's "unknown partition"](bugs/a-look-up-at-a-leader-that-lacked-the-topic.md), and librdkafka skipped records. 76bc5fba fixes that.

**A second tester found the same answer at 76bc5fba, without a zone.** A broker that is cut from the catalog's leader takes about 1.5 s to notice. Until then it answers ListOffsets with error 3 for a new topic, which the other brokers' Metadata already lists.
CreateTopics was answered only after that time, so a consumer that waited for its answer skipped nothing, in one trial.
A librdkafka consumer that was assigned at the beginning 50 ms after the request went to the end, by its default `auto.offset.reset`. It skipped 372, 338 and 0 of about 2,300 records in three trials, and 422 in one at a3d1acb5.
2cdf975f fixes that for clients that name a leader epoch. Each set of runs at the last two commits had nine secured brokers, the slow bucket, a revival and the upgrade. The author of the fixes ran the last set.
One of those runs broke one claim, that a promoted copy ends where its source does. It was promoted and then restored, and all three partitions ended exactly 2³² beyond the source, with the same records.
That is the hole which every restore leaves, and the claim does not allow for it. Nobody else has checked this reading.

A produce that a follower passes on got error 3 for 2 s in such a trial at 839e4a58. Java, librdkafka, franz-go, kafka-python and aiokafka each had all 40 records acknowledged, and a transaction's 40 were read once and in order.

## The new features together

| commit | runs of the tester's checker | runs of `scripts/chaos` | faults | records acknowledged |
|---|---|---|---|---|
| 3ce05c68 | 8 | 2 | 147 | 14 million |
| 987be365 | 14 | 3 | 304 | 26 million |

The independent tester of the record used release builds on a starved machine. None of the runs found a record lost, altered, reordered or repeated, or an offset reused.

The checker gained clients and claims of its own for what version 7 added. They ran together, through faults, moves, restores and revivals, and mostly with the clients in zones and over a bucket with a p99 of 2 s.

| feature | what was recorded and judged |
|---|---|
| compaction | Readers rebuilt a table that idempotent and transactional producers kept changing. They needed each key's latest record, and could lack only an old tombstone. |
| regrouping | Fifty small topics were read at random offsets while their history was rewritten, and swept afterwards. |
| sessions | Readers followed 40 quiet partitions, and needed each new record within 10 s. |
| rewinds | Operators rewound groups, and sent old rewinds again. No disaster could undo a confirmed one. |
| the link | Two links copied from another Weir, and were killed 158 times. Every read of the copy was compared with the source, and so was its group after the promotion. |

The check noticed all 43 records that were doctored to test it, of which 11 aim at new claims.

**`scripts/chaos --machines --secure` had stopped working.** It asked for the status with a password in the clear, which the admin port no longer takes from another machine. No test runs that pair of flags. It now uses TLS, and has `--slow-bucket`.

**Four runs at 987be365 broke a claim, each through the check's own doing.**

- One sweep did not end in 35 s, and `weir verify` not in 150 s. Ranges of 256 KiB had left hundreds of extents in a partition, and the slow bucket gave about five fetches a second. The sweeps of those scenarios now have a quick bucket.
- Two moves had not ended after 100 s, behind a bucket that stayed narrower than the load. That scenario now has no moves.
- A group that a restore took back from its first commit had the log start, as the documents say.
- A session seemed silent for 18 s. It was 20 ms old, and had the id of one from before its broker's restart.

**The simulator** ran at 987be365. Seeds 19 and 124 of `--kafka --wild zones` and seed 3 of `--lopsided` had failed on earlier builds, whose draws differed. They passed here, as did all of the first 200 and 80 seeds of those plans. So their causes stay unknown.
Of 240 seeds of four plans that add zones to other features, one failed. Four failed of a fifth plan, which was stopped before its 60 seeds had ended. None of these concerns a record.

- **Compaction made no progress for two minutes** (seeds 780020, 780021 and 780030 of `--reshaping --wild zones,compaction,slow-bucket`). Each request takes 2 s there, and a broker is killed every 30 s. We traced the last two.
  A round waits for the catalog's archive twice, before it reads and before it records. Each wait took 5 to 15 s, and up to 55 s while brokers were killed. Reading and writing took about 20 s more. So the rounds were overtaken or killed, and an interrupted round keeps nothing.
  Zones seem to play no part, so `compaction_goes_on_through_rolling_restarts_over_a_slow_bucket` may meet this when its draws shift. A round could skip its first wait by reading a catalog that is already archived. [It now waits only once](bugs/rounds-that-waited-twice.md).
- **Leads went to and fro** (seed 780090 of `--reshaping --survivors --wild zones,transactions,rewind,compaction`). With nearly every disk short, a lead left its broker once that log was about 80% full, and returned as the preferred one once it had drained. This is a known issue too.
- Seed 780009 of the first of those plans ended with three clocks that were each a year from the next, and a partition that was never wholly compacted. Compaction waits for an agreed time, which the audit allows for only where there is a `min.compaction.lag.ms`. We did not trace it.

The 64 records that [a plain librdkafka once stored twice](taking-turns-behind-a-narrow-bucket.md) are still unexplained. In three runs behind a narrow bucket, with leaders that failed, no batch was stored that had only been refused.

## Cluster version 7

| commit | runs | trials | faults | records acknowledged |
|---|---|---|---|---|
| c762388f | 4 | 2 | 43 | 5.7 million |
| 5ec5d679 | 2 | 1 | 21 | 1.2 million |
| dcf86e30 | 18 | 3 | 178 | 9.7 million |

The independent tester of the record used debug builds on a starved machine. Most runs had a bucket with a p99 of 2 s that also failed, lost answers and damaged objects, and two had one that always took 2 s.
One run had nine secured brokers. Three rolled a real a3d1acb5 forward under load, took one broker back, finished the upgrade and restored the cluster. None found a record lost, altered, reordered or repeated, or an offset reused.

The checker was taught the new rules: a recreated topic's first offset, the marker in a hole, `weir resume`, `--consumers-stopped`, timeouts of waits for the archive, and that the admin port takes a password in the clear only from its own machine.
It gained two claims. A recreated topic begins above every offset of its name, and no transaction commits an offset between a disaster and `weir resume --exactly-once-apps-stopped`. The second met only a few commits in each run.
After that, it noticed all 32 records that were doctored to test it. None of those aims at the two new claims.

Three runs broke a claim:

- **Chained moves by hand had not ended after 100 s, over the bucket that always took 2 s** (seed 77322, M4). Three partitions took no write for 25 to 27 s, and then took writes again. That is a known issue. The run ended there, without its last sweep, and was not compared with a3d1acb5.
- After a restore, a group had offsets that nobody had committed (seed 77307). It had been taken back from its first commit to the log start, as the documents said before version 7 too. The checker now demands the log start there.
- Fetch v4 got no error and no records below the start of a recreated topic that was empty (seed 77313). That version takes no marker, and may wait for the first record. The checker now allows just that.

One trial stopped before its last step, since it used a connection from before a revival.

## After the hot path was rewritten

| commit | runs | faults | records acknowledged |
|---|---|---|---|
| 3951c9dd | all 21 scenarios, of 40 s | 203 | 58 million |
| 3951c9dd | 4 plain runs with `--machines`: nine brokers in three zones; `--flood --transactions`; an upgrade from b988c235 with TLS and Java; `--harsh --secure --transactions` | 122 | 19 million |
| 3c927aa5 | 2 plain runs with `--machines --flood`: full logs and a crowd; nine brokers in three zones with transactions | 56 | 11.6 million |
| 29f53d88 | 19 scenarios, of 25 s: all but the two controls | 178 | 53 million |
| 29f53d88 | the last of those plain runs again, with its seed | 38 | 7.6 million |

The machine was shared, and often starved. None found a record lost, altered, reordered or repeated, or an offset reused.

**One finding was Weir's.** A reader at `read_committed` got two aborted records (seed 81105, at 3c927aa5). The stored log was right.
A leader was paused just before the abort marker, got a snapshot from beyond it, and led again within a second. It still had its last entries in memory, and served them. But a shard knows only of the aborts that it has applied since its last snapshot.
A snapshot now drops those entries. We could have kept them, and sent every committed reader below the snapshot to the bucket, but that adds a rule to save a few stale records.
`test_aborts_in_a_snapshot.py` fails without the fix. Its first draft did not, since the snapshot came from before the marker. The simulator had not found this, and has no story for it yet.

**Two were the check's own.**

- Each broker had a rack to itself, and leads are gathered on at least one broker in each rack. So no run had ever gathered any. `--zones` and four faults of hosts now do.
- The reader of transactions asked once for each partition's end, and died when a lead had just moved (the same run). It now asks again after that error alone, within the same minute.

**Planted bugs.** We planted 33 at 3951c9dd, in the path of an acknowledgement, the ledger, reads and transactions. All were caught.
The simulator's seeds caught 20. They missed seven in 75 s on three threads, which the crates' tests then caught. Among those were `leader-counts-itself-before-fsync` and `vote-leaves-before-fsync`.
The other six went straight to the tests of the log or to `test_write_path.py`.
With no bug planted, the story `a_clean_reboot_needs_only_a_majority` failed at that commit. Its reader was still advancing, seven records behind a partition that was being written.

## Cluster version 5

| commit | runs | faults | records acknowledged |
|---|---|---|---|
| 56a4cf2f | 20 scenarios | 282 | 79 million |
| 5b7cb848 | 2 plain runs with `--machines --harsh`: an upgrade with TLS, and growth from one broker | 74 | 2.4 million |
| 6669ef75 | 18 scenarios | 205 | 70 million |
| 5f45321e | 20 scenarios | 304 | 58 million |
| 5f45321e | 1 plain run with `--machines --harsh --secure` | 33 | 1.5 million |

None found a record lost, altered or repeated, or an offset reused.

**One finding was Weir's.** After a revival that lost nothing, franz-go reported lost records 58 times (seed 41002). They had only been moved beyond the hole, and an epoch now ends where its hole begins.
We could have ended the epoch after the moved records. But those are just the ones that a later leader may have replaced, so the broker cannot rule out that the consumer read others.
The answer stays, and the documents now describe it. The check excuses that error only at the offset where a revival's hole begins.

**Four were the check's own,** and are mended.

- Both runs at 5b7cb848 still expected retention to stop in the middle of a batch.
- A true alarm about a checksum outlasted the 30 s that a revival has to get well (`revivals`, seed 31000).
- New consumers were given only the first broker's address, and its machine had been replaced (`growing`, seed 63002).
- Two faults cut one link in the same instant, and it stayed cut when both had ended (`storms`, seed 1, outside the table).

## Cluster versions 1 to 4

| commit | runs | faults | records acknowledged | commits of offsets |
|---|---|---|---|---|
| 6cdd8af5 | 15, of 2 to 5 brokers at their start | 237 | 92 million | 122,000 |
| 004cda1d | 21, of 1 to 7 brokers at their start | 357 | 93 million | 92,000 |
| 004cda1d | 2 of `scripts/chaos --machines --secure`, of 3 and 5 brokers | 87 | 149,000 | 45,000 |
| a6ad0fa9 | 15, of 2 to 6 brokers at their start | 167 | 110 million | 141,000 |
| 89d4d085 | 21, of 2 to 5 brokers at their start | 330 | 138 million | 162,000 |
| 89d4d085 | 5 of `scripts/chaos --machines`, of 1 to 5 brokers at their start | 278 | 798,000 | 250,000 |
| bd9f7c32 | 9, of 3 to 6 brokers at their start | 207 | 46 million | 55,000 |
| bd9f7c32 | 2 of `scripts/chaos --machines --harsh`, of 1 and 4 brokers at their start | 157 | 403,000 | not counted |
| a584945a | 24, of 1 to 5 brokers at their start | 373 | 134 million | 170,000 |
| a584945a | 4 of `scripts/chaos --machines`, of 1 to 5 brokers at their start | 204 | 16.5 million | 231,000 |
| 46f491fc | 15, of 1 to 7 brokers at their start | 299 | 77 million | 92,000 |
| 46f491fc | 2 of `scripts/chaos --machines --secure`, of 4 and 5 brokers | 95 | 13.3 million | 147,000 |
| 5d1cf5f1 | 16, of 1 to 5 brokers at their start | 242 | 94 million | 115,000 |
| 5d1cf5f1 | 3 of `scripts/chaos --machines`, of 3 or 4 brokers | 133 | 4.6 million | 92,000 |
| 925d8333 | 6, of 1 to 5 brokers at their start | 112 | 37 million | 42,000 |
| 925d8333 | 1 of `scripts/chaos --machines --secure`, which grew to 5 brokers | 53 | 7.1 million | 86,000 |
| f2a8a717 | 10, of 1 to 7 brokers at their start | 154 | 44 million | 57,000 |
| f2a8a717 | 2 of `scripts/chaos --machines`, of 3 and 4 brokers | 71 | 2.6 million | 83,000 |
| 494177d3 | 12, of 1 to 7 brokers at their start | 138 | 50 million | 63,000 |
| 494177d3 | 1 of `scripts/chaos --machines --secure`, which grew to 3 brokers | 27 | 82,000 | 14,000 |
| 9be14b81 | 12 | 154 | 45 million | 56,000 |
| af6557ec | 32, of 2 to 6 brokers at their start | 357 | 133 million | 154,000 |
| af6557ec | 4 of `scripts/chaos --machines`, of 3 to 5 brokers at their start | 209 | 21.8 million | 286,000 |
| 43bf0124 | 29, of 1 to 5 brokers at their start | 376 | 128 million | 158,000 |
| 43bf0124 | 3 of `scripts/chaos --machines --harsh`, of 3 to 5 brokers at their start | 145 | 14.0 million | 215,000 |
| 4a330d31 | 8, six of them with `--skip-missing` | not counted | 47 million | not counted |
| f14d6f4f | 41, of 2 to 6 brokers at their start | 478 | 232 million | 283,000 |
| f14d6f4f | 5 of `scripts/chaos --machines --secure`, of 1 to 5 brokers at their start | 261 | 11.8 million | 240,000 |
| 280b4c18 | 24, of 2 to 5 brokers at their start | 325 | 108 million | 134,000 |
| 280b4c18 | 1 of `scripts/chaos --machines --secure`, of 5 brokers | 55 | 115,000 | 41,000 |
| 63e1ff87 | 6, of 3 to 5 brokers at their start | 84 | 28 million | 32,000 |
| 964a6ff3 | 40, of 1 to 7 brokers at their start | 407 | 187 million | 210,000 |
| 964a6ff3 | 5 of `scripts/chaos --machines`, four of them secured, of 1 to 4 brokers at their start | 177 | 1.5 million | 180,000 |
| 70008fd4 | 18, of 2 to 6 brokers at their start | 195 | 78 million | 99,000 |
| 70008fd4 | 3 of `scripts/chaos --machines`, two of them secured | 111 | 1.2 million | 87,000 |

At 70008fd4, 63 promises are held and 46 broken. No run found lost data or a wrong answer. Three of the 21 failed, and none was run again:

- In the one with outages, a partition that was being moved took no write while the bucket was down (G6, G8). That is a known issue.
- In the one with `fetch.min.bytes`, 1,328 fetches with a FindCoordinator behind them were answered early, all with no records. That is [the cure for librdkafka's loop](bugs/a-commit-that-drops-every-coordinator.md).
  The check forbids an early answer, which no promise does, and was left as it is. No consumer skipped, repeated, lost its partitions or went 10 s without a commit.
- In a chaos run (`--machines --secure --harsh --java --brokers 5 --minutes 4`, seed 452053754), Java's producer gave up after its 60 s. The check had killed every broker, and kept them down for 69 s while it waited for a log to fill.
  G12 does not cover a fault that outlasts the client's timeout, so the check is wrong there. It has not been mended.

The runs also met the known issue of I4, and had two upgrades from 6cdd8af5. The check noticed all 19 doctored histories, and a real loss after a false vouch.
One of six restores from a copy gave no time for commits, so the loss of earlier ones could not have been noticed.

Eight promises that were held now count as broken, by the known issues and not by a run. C6, E8, F6, G3 and G9 have new cases. B4's was open at the last check too, and E2 and F2 follow from it.

No run at 964a6ff3 found lost data or a wrong answer. They had outages, damaged greetings, four upgrades from 6cdd8af5 among faults, ten losses of a majority among restarts, and consumers with `fetch.min.bytes` through changes of coordinator.

- One met a new bug: [a broker with a new disk advises a revival that cannot be run there](bugs/a-revival-asked-of-a-new-disk.md) (I4). Twenty other revivals failed rightly, since the check had just stopped a broker that they needed.
- In all three with outages, a partition that was being moved took no write while the bucket was down (G6, G8). That is a known issue.
- Three failed by mistakes in new parts of the check, which are mended. It took an unfinished upgrade for a trouble, and gave two consumers one group. And it forbade a leader that steps down to answer with less than `fetch.min.bytes`, which no promise does.

The check noticed all 19 doctored histories, and twice a real loss after a false vouch. One of five restores from a copy gave no time for commits, so the loss of earlier ones could not have been noticed.
Only I4, G6 and G8 had their verdicts from those runs.

No run at 280b4c18 or 63e1ff87 failed. They had 28 restores from a lagging copy, 17 interruptions of them, revivals among restarts, and damaged packets. They did not repeat the outages that catch a move, or a flood of producers.
Two of the fixes since f14d6f4f gave up part of a promise to save data. Both counted as broken until [eras](eras.md) mended B13, and L5 took in the holes of A3:

- A3: `--skip-missing` leaves [narrow holes among the records that it keeps](bugs/narrow-holes.md). The runs crossed 547. The check lets a gap pass only if it is exactly what the restore named, and excuses no record in it that was acknowledged before the restore's time.
- B13: where offsets and ids go on after `--skip-missing` [depends on the time of day](bugs/a-copy-older-than-a-revival.md).

A restore is held to the earliest of its shards' times. In six of the 28 some shard had no time for commits, and in three of those none for records, so the loss of earlier ones could not have been noticed.

The runs at f14d6f4f had 19 restores from a lagging copy, 11 interruptions of them, 14 losses of a majority among restarts, and moves during outages. They were the first to damage packets between brokers. Ten of the 41 failed:

- Two met a new bug: [a damaged length silences a connection](bugs/a-damaged-length.md) (B14, G1). The search for its cause found a worse one, which no run met: [a damaged greeting](bugs/a-damaged-greeting.md) can lose a topic (A18, A19, G10, H1).
- Four restores named objects that had never arrived, all of a topic that keeps records for 12 s (C1). That is a known issue.
- One restore found no checkpoint of a shard. Offsets of groups were lost, and two retries were stored twice (A8, D3, D4). Both are known issues.
- In three, a partition that was being moved took no write while the bucket was down (G6, G8). That is a known issue.

Two of the five chaos runs failed, both with `--harsh --grow --rate 20000` and seed 953003:

- With `--evict` too, the only shard had over 2,200 pairs of producer and partition for a bound of 400. Records were stored twice in six partitions, and some partitions took no freight for over two minutes.
  That fits L14 and the limits of P3, but was not proved to be only that. Without `--evict` the same seed stored nothing twice.
- Without it, a dead member's partitions went unread for 107 s, where the check allows 105. The coordinator changed thirteen times, and put it out 110 s after its death and 87 s after the first change.
  That is within the two sessions of groups.md, which count from that change. [The check has met this before](long-waits-in-chaos-runs.md).

A sixth began by mistake with an early build of cluster version 4. The upgrade was rightly refused, and that run is not counted.

No run at 4a330d31 broke anything. Three runs at 43bf0124 failed:

- One of the two that restore from a lagging copy with `--skip-missing` found two new bugs. Offsets went back to [before the time that the restore gave](bugs/a-time-that-a-stand-in-does-not-keep.md) (A8, C3, F1).
  4a330d31 fixes that, but for a restore that was interrupted or finds no checkpoint. Still open is that the catalog [named objects that had never arrived](bugs/a-late-object-taken-for-expired.md) (C1). The check took that for a false alarm (I1), but the status was right.
- In the chaos run that began with an upgrade from 6cdd8af5, deleted users created three topics at brokers that still ran the old build (J5). That is a known issue.
- The first with `weir revive --gone` left two shards without a leader, by the check's own fault: its operator never vouched, though the status said to. With one that does, the same seed held.

The check noticed all 19 histories that were doctored to test it, and a real loss after a false vouch.
Only in the chaos runs does a power cut drop unsynced writes, and only their clusters were secured: two of those three. The third had sarama and KafkaJS.

No run at af6557ec broke anything. In one, a wait for progress took all its 45 s, since the check never asked the broker that rightly went on leading. In another, a group went 76 s without a commit, of the 80 that are allowed.
At 9be14b81 one run broke A1, A8, E2 and F2: [a shard was revived from nothing while its survivor restarted](bugs/a-survivor-that-restarted.md).
At 43bf0124, which has the fix, the same seed held.
At f2a8a717 one run broke J5: [a deleted user created topics during an upgrade](bugs/a-deleted-user-during-an-upgrade.md). That has been fixed since, but for a change that is on its way as its user is deleted, and for brokers that still run the old build. No other run of the table from 46f491fc to af6557ec broke anything.
At a584945a one run broke G12: [librdkafka asked a former coordinator for offsets](bugs/offsets-from-a-former-coordinator.md).
The search for its cause found [a worse bug](bugs/an-unstable-offset-taken-for-none.md), which no run had met. 46f491fc has both fixes.

Two fixes gave up part of a promise to save data, and the documents now promise less than this list. The list stands, so G6, H3 and D8 count as broken:
6f0d4053 has a single broker without a proof wait for the bucket, and c1116f8f widens the hole after `weir restore --skip-missing`.

The check allows two things that it once reported, since both are true answers. The status may call a clock wrong while the check has one a minute or more out, and must stop once all are right.
A cluster that was restored from may refuse a change with 44.

At 88417794, 25 runs with 420 faults and 30 million records found that 147 promises held and 5 were broken. Two other testers broke seven more. `git show 51f1e749:tests/PROMISES.md` has each verdict.

## Four finds of the simulator as version 7 began

Each showed in one seed, and a change of timing hid three of them again. They were replayed on the commit that showed them.

| seed | what it showed | cause | outcome |
|---|---|---|---|
| `--backed-up 20` at dcf86e30 | A backup lacked a checkpoint. | A restore from a copy replaces the newest checkpoint by another at the same index, and the search for orphans kept only earlier ones. | Fixed. The seed passes there with the fix. |
| `148` at dcf86e30 | A topic was purged early, by under a second. | With two wrong clocks there was no majority. A slow agreed time dated the deletion, and the true median expired it. | Fixed likewise. |
| `304` at 87adacd4 | A false alarm that an object was missing. | The leader of a catalog that had been revived elsewhere looked for a seal's objects, which the revived one seems to have deleted. It now looks for a claim before it blames the bucket. | Fixed. That seed is in the tests. |
| `--backed-up 26` at dcf86e30 | A false alarm that the voters' disks were old copies. | A broker was back on its founding disk, and its peers then took a second process for it. So it heard nobody, and knew of no other voter. It cannot tell that from the loss of all the others. | The oracle excuses just that case. A new scripted run raised the same alarm without the excuse, and shows that the broker rejoins by itself. |

Five more seeds got stuck. Neither cause loses a record or gives a wrong answer.

**Seeds 76, 84, 119 and 212 of `--reshaping --wild transactions,undelete,revivals`** could commit no transaction at the end, since its group was new and there was no room for it.
The first guess was a leak of the room that transactions reserve. But a listing at the refusal, in three of them, showed 10 to 16 sets of offsets in deleted topics, which keep their room, and which that plan never purges. A log of 1 MiB leaves the groups about 7 KB.
So the refusal was right, but the status advised everything except a purge. It now names that too, and the audit's operator follows the advice. All four then passed with the same draws.

**`--reshaping --survivors --wild transactions 7100236` at dcf86e30** never got a log below half full. Sealing had not stopped: the oldest record was 1.9 s old, and the shard took 150 KB/s at 71% full.
One of the catalog's voters had a full disk and another had no free space, and the catalog's commits came in bursts, with gaps of 150 to 300 ms. The shard records one seal at a time, and got about 10 through in a second.
The plan cuts ranges at 4 KiB, where the settings allow no less than 64 KiB. Neither the broker nor the oracle was changed, so such a seed can fail again.

About 1,000 fresh seeds over all the plans then found two more:

- `--rotting 9400031`: trimmed records never left the bucket. A sweep that was made at cluster version 6 was recorded just after the upgrade, and so too late for the pass that the upgrade plans. Such a sweep is now recorded again, with the extents that it ends in. That is still missed if the catalog's leader fails in that moment.
- `--lasting --wild watch 9400179`: a new group was refused for good. One broker was paused and the other two clocks were a year apart, so no deleted topic was purged. There too the operator now follows the status's advice.

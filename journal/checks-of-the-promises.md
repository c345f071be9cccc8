# Checks of the promises

What each check found, newest first. [tests/PROMISES.md](../tests/PROMISES.md) numbers the promises, and has their present verdicts.

## On a release build, with gathered leads

| commit | runs | seeds | faults | records acknowledged |
|---|---|---|---|---|
| 68784d5b | the 4 plain runs that tests/PROMISES.md lists, and 6 scenarios | 201701 to 201704, 201710 to 201715 | 107 | 22.6 million |
| 8c6cb6ce, with the fix below | the same, and `folds` and `clocks` | 202301 to 202304, 202310 to 202317 | 160 | 29.5 million |

No run failed, and none was repeated.

- **One of 3,060 seeds of the simulator failed (F9):** 9400807 with `--kafka --reshaping`. A deposed coordinator and its successor each began generation 30, with different members. The group's leader assigned to the first one's members, and the second took that.
  7775fe54 refuses assignments that both name a stranger and omit a member, and the seed then passed.
- **A like case is still open, by reading.** If the deposed coordinator has all of its successor's members and one more that has gone, nobody is omitted, and that member's partitions have no owner until the next rebalance.
  The simulator would not notice, since each member checks only its own share. To refuse every stranger would cure it, but Kafka allows strangers.
- **A sweep that waits now leaves the catalog naming objects that are gone** ([why](bugs/a-gap-beyond-the-sweep.md)). [An experiment](patches/a-sweep-that-waits-among-folds.patch) held a sweep back in 81 arrangements of folds and restores, in which 144 lookups met a deleted index object.
  No lookup skipped an offset, no object was called missing, `verify` and both kinds of restore succeeded, and every empty root was forgotten once the wait was over. Compacted prefixes were only read for such a gap.

## With rewinds, and transactions through disasters

| commit | runs | faults |
|---|---|---|
| 7d44e0c6 | 3 of the `torn-` scenarios, and 1 plain run with `--rewinds --tellers` | 28 |
| 6c8693a5, with the first fix | 4 of those scenarios, and the 3 plain runs that tests/PROMISES.md lists | 64 |
| 72103dfe | `disks`, `producers`, `mistakes` and `restores` | 38 |
| ce32d21b, with all three fixes | 1 plain run with `--transactions --compaction --rewinds --flood`, and seed 90121 again | 30 |

The first scenario failed by a fault of the new clients, which recorded a copier's offsets under another claim's name. A plain run was abandoned for another such fault, and is not counted.

- **An offset went back in a group that no longer allowed it (F13).** This was found by reading. A transaction held offset 1 while rewinds were allowed, the setting was turned off, 5 was committed, and the marker then stored 1.
  Now any commit that may not rewind takes that right from the group's open transactions too. To drop their pending offsets instead would not have covered a later commit in another transaction.
- **Seed 90121 with `--machines --secure --java` raised a false alarm of a duplicate id (I1).** Broker 0 was killed while broker 1 was cut off. Once the link was mended, broker 1 still got the dead process's messages, and turned the new one away for over the 500 ms that a restart was allowed.
  The alarm lasted 2 s. A process at the same address now has 5 s. It is not excused for good, because two machines can advertise one name. The same seed then raised no alarm, but only a unit test pins the timing.
- **The same seed still fails "refusals are retriable".** One broker is isolated and another cannot send, for 80 s, and all three restart meanwhile. Java's `send` waits 60 s for metadata. G12 excludes that, but the claim does not, and it was left as it is.
- **That run's audit log showed an `AlterCluster` that nobody had asked for.** It was the barrier before a deletion of ACLs that names no user, which now has no entry.
  The log also showed a failed TLS handshake on the Kafka port from another broker's address as a failed login. That was not traced.
- **The simulator's seed 8202511 was its oracle's fault.** Beside live producers, the reader had to catch a moving end, with nearly half of its fetches for one byte and a round trip of 80 ms. It was at 846 of 1,060 after its minute.
  It must now read all that there was when it began, in the same minute. The last audit, which has no producers, is unchanged. That seed and the next 29 pass, but the log's writes had changed too, so the seed may draw another history.
- **A stall of seed 14 with compaction did not recur,** in seeds 10 to 79 of `--reshaping --wild compaction` at 7d44e0c6, or 0 to 79 at ce32d21b. Its cause is unknown.

## With compaction and transactions

| commit | runs | faults |
|---|---|---|
| ef3b1e7a | 4 scenarios, and 2 plain runs with `--machines --transactions --compaction` | 76 |
| fcd4d6e8 | 6 scenarios, and 4 such plain runs, of which 2 had `--copier --rows-expire 8` | 175 |
| fc0fc9d4, with the fix of `weir revive` | 6 scenarios, and 1 plain run with `--copier --flood` | 79 |
| d3dc0568 | 4 scenarios, and 1 plain run with gathered leads, `--copier` and `--rows-expire 12` | 62 |

Two runs failed, both at fcd4d6e8.

- **`revivals`, seed 82011: no shard came back (I4).** The catalog was revived with a move in doubt, so the move's source could be revived only after its target. The advice had that order, and the simulator's operator follows it.
  But `weir revive --shard 0,1,2` sorted the shards by number, and waited for the first. It now asks before each shard which one waits for none of the others.
  The same seed then held, and it and seed 84003 each revived shard 2 before shard 0.
- **Seed 83001 with `--copier --rows-expire 8`: a table had stale values, by the check's own fault.** The reader stopped at offset 327, where a transaction was open, because librdkafka reports the end of a partition at the last stable offset.
  It now reads on to the high watermark, and the claim is the same. In that run the process with all the copiers also died of a corrupt heap, so in librdkafka or its binding. The cause was not found.
  Each copier is now a process, and the history has its exit status. The same seed then held.
  At d3dc0568 a copier died in the same way, just after one had been fenced. No claim fails on that, and the copy was exact.

In one run at ef3b1e7a a wait for progress took all its 45 s, although other clients got through in that time. Its history was not kept.

The simulator:

- **Seed 223 at ef3b1e7a raised a false alarm of a lost majority (I1).** A shard had left two of three voters while the third was down. That one came back, was told by both that they had dropped their logs, and knew of no later voters to wait for.
  The first guess was that its catalog still wanted the old voters. A fix for that passed its own test, but the seed still failed: the catalog had not yet named any. Both cases now count as waiting. The advice is as before.
- **`--wild grow` stuck in 18 of 35 seeds.** It was older than `weir grow`, and had brokers join a single one, which rightly refused. It now grows that broker first, and `scripts/seeds` has it.
- **`--wild ill,latency`, seed 8202511, still fails** with "stuck before partition 0/0 is read back". The reader was not stuck: with 40 ms of latency and small fetches it advanced for the whole minute, to offset 1,328, while the writers reached 1,628. The limit was left as it is.
- Seeds 2017 and 2025 of `--kafka --wild transactions,compaction`, and 2041 without compaction, had failed earlier, and passed at fcd4d6e8. A seed draws another history after any change, so that alone proves no fix.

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

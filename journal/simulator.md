# The simulator, and what it found

**Problem.** Every crate had passed its own tests, and the broker ran, but little had tested the whole.

**Choice.** The real node, log, keeper, uploads and cold reader run as tasks on one paused tokio runtime. An event queue of
our own would be faster, but the work on the bucket is async and would have needed a second copy; that was reasoned, not
measured. Clients speak `Request` and `Reply`, so the wire is not covered. Each seed draws a few of 29 kinds of fault. A broken
promise is a panic. A seed simulates about 15 s and takes 105 to 130 ms of one core; the profile is flat.

    cargo run --profile sim -p weir-sim -- run --seeds 10000
    cargo run --profile sim -p weir-sim -- replay SEED

`--reshaping` keeps the cluster changing shape, and `--lopsided` gives one broker a log that is 2 to 64 times smaller than the others.
`--lasting` ends each run with [a fault that does not end](faults-that-do-not-end.md). `--limping` adds [machines that are slow](limping-brokers.md).

## Counts

About 45,000 runs went into finding the first twelve bugs below. Then came longer runs of fresh seeds:

| commit | seeds | of them `--reshaping` | failed |
|---|---|---|---|
| 55b436c | 15,000 | | 1: the epoch |
| three between | 40,000 | 10,000 | 4: the tombstone, the stale alarm, the missing vote, and a wrong check |
| 86b80a9 | 100,000 | 20,000 | 7: the full learners, `verify` twice, and a wrong check four times |
| 87e2359, with all of these fixed | 24,000 | 8,000 | 0 |

The 100,000 came to 427 simulated hours, 2,568,759 faults, 171,022 harmed disks, 50,098 restores and revivals, 157,291 moved
partitions, 42,034,501 acknowledged batches and 6,922,401 cold reads. No acknowledged record was lost in them. Three of the five
bugs after the epoch, the worst included, were met only with `--reshaping`, which had about a fifth of the seeds. It deserves more.

## Bugs

| bug | fix |
|---|---|
| A replay of the archive could put a new partition on another shard than the cluster had, since the choice asked how far the archive had come. It showed as a leader epoch that fell after a restore. | choose by which shards have been seeded |
| A founder rolled back to when it was the catalog's only voter asked nobody, and led a second catalog. | it hears from as many brokers as the cluster was founded with |
| While both followers were briefly silent, a leader with a larger quota took entries that neither had room for. The shard hung. | silent voters' quotas count |
| A power loss between the grants of a seed and its first fsync left a new shard with a majority of empty disks. | write the seed, then claim it |
| That fix let two brokers that had lost a young log write the seed again, rejoin as whole, and lose its records. | drop a seed that cannot have been granted |
| Moving a shard before it was seeded voided its first voters' seeds. It never started. | seeds stay |
| A voter that was wiped while a shard moved away never answered again, and kept the others mute. | it starts an empty replica when it is awaited |
| A removed voter canvassed only the voters that it knew, and never learned of its removal. | it asks every broker |
| A delayed announcement had a command offered to a term that was over. On an idle catalog it waited for ever. | never offer below the term applied |
| A range that was read back stayed 250 ms whatever its size, so a backlog drained at four ranges a second. | the stay follows the size |
| The sealer waited in one line with consumers for its read-backs, so a backlog that was being read did not drain. | the sealer goes first |
| A shard added after a restore began at epoch 1, and could get a partition that had had a higher one. | it begins with the others |
| Seed 212030: a partition was added on a revived shard, lost by a restore, and added again on a shard that had never been revived. Its epoch fell. | a restore starts every shard above the highest incarnation |
| **Acknowledged records were lost with one bad disk.** A voter was rolled back to before a change of members. Of the two others that it knew, one had missed the change, and the other had been removed and said that it had no log. The three elected a leader. | a dropped log leaves a tombstone |
| An upload failed, and an earlier leader's sealed its range. The idle shard said for ever that it could not seal. | the error goes with its range |
| A voter that had lost its log, and was no longer wanted, started no replica. An election needed its vote. | a log without a leader awaits all its voters |
| A shard with a backlog moved to two brokers with smaller quotas. They became its majority with no room for the brief that would free them. | promote only below 95% of the learner's quota |
| `verify` called a bucket damaged whose keeper had stopped between a sweep's deletions and their record. | only a needed index object can be missing |

A seed gives another run after any change to the broker, so `tests/regressions.rs` keeps situations and not seeds. Each was
seen to fail with its fix taken out. The third, the fifth (which is also here) and those from the twelfth on are tested in their own crates instead,
but for the stale alarm, which has no test. The test of the missing vote shows only that the voter is asked for.

**The tombstone.** We reasoned about two cheaper fixes. Dropping a log only once every voter has its removal fails when the
laggard was itself removed earlier. Waiting also for the brokers that the catalog wants fails when the catalog has moved on again.
So the broker keeps the committed position at which it was dismissed. A log that reaches it holds the removal, and so names the new voters.

A review found that this did not last. The position was kept as the tombstone's checkpoint, so the first checkpoint that the broker copied
afterwards replaced it, and that may be from before the removal. One crash then brought the bug back. The position is now in the log's head,
where only dropping the whole incarnation forgets it. By reasoning, a vouch could also leave a log in a term below a dismissal, and so outdated
until enough elections had passed. It now goes on above every dismissal that it has heard of.

**A restore against busy survivors** had lost the race for a slot for 93 simulated seconds. Catching up between tries is no bound: a
survivor that is nearer to the bucket still wins every time. Now a restore that loses leaves a notice, for which the keeper looks
before every 16th slot. The test of that still hung, because listing the slots went on until a page was empty, and a busy
keeper never let one be. A short page now ends a listing.

**Two checks were wrong.** One demanded repair with one voter dead and another's disk rotten, where P9 promises to wait; the rotten
one is now the one that dies. The other found everything sealed, and restored, while a member's last commit was on its way; it now waits for the members.
A review kept both, and tightened two others. Every recovery undid any drain, so a broker that retired by itself would have passed: now only
the operator's drains are undone. And the last look for orphans could begin minutes after its deadline: now it begins at it.

**Group offsets** must now survive a disaster as far as they were sealed. A commit counts as sealed once a later record of the same
shard does. A restore that drops the groups failed 20 of 20 seeds.

**A wrong guess.** Three seeds stayed "85% full" and we blamed their tiny ranges, and loosened the check. The regression test
then failed too, which led to the sealer's place in line. The check is as strict as before.

## Planted bugs

| planted | seeds that failed |
|---|---|
| a duplicate batch is appended | 95 of 100 |
| a group's offset may move backward | 68 of 100 |
| a restore skips no offsets | 31 of 100 |
| objects that may yet be recorded are deleted | 30 of 100 |
| an unknown fate is called "not written" | 22 of 100 |
| two uploads share their names | 13 of 100 |
| a mute replica does not wait for every voter | 0 of 100, then 19 of 400 |
| truncate before the archive | 0 of 100, then 18 of 400 |
| an unproven disk is trusted | 0 of 100, then 16 of 400 |
| a follower acknowledges before its fsync | 1 of 100, then 15 of 400 |
| a leader reads without confirmation | 0 of 100, then 11 of 400 |
| a seal's `from` is not checked | 0 of 400; probably the check of its offsets refuses the same seals |

Random faults missed the subtle ones. "Then" is after adding three aimed faults: a broker that hears clients before peers after
a pause, an archive that alone is down, and the ambush of I12. Removing the wait for fsync is a test of its own.
[A second round](planted-bugs.md) planted 25.

## Known and not fixed

- A cluster that was founded with one broker, has grown, and has that disk rolled back to when it was alone is not protected.
  Only the bucket could tell that from a reboot, and brokers start without the bucket. P9 lists it as a limit. ([That has been fixed since](bugs/an-old-disk-that-heard-nobody.md).)
- The model of rejoining has no tombstones.

## The last long run

At `0d0d35c`, 100,000 fresh seeds passed, 20,000 of them with `--reshaping`: 428 simulated hours, 2.6 million faults and 50,000
disasters. A review then found by reading what they had not: a removed replica's tombstone could be overwritten by a copied
checkpoint (`283c4f8`). After that fix, 1,200 reshaping seeds and the suite's own passed.

## Thousands of fresh seeds in the wider world

Once disks could fill, faults could last and an operator followed the status, 6 of the first 16,000 fresh seeds failed. A seed takes about 0.6 s of one core.

| what happened | why | cure |
|---|---|---|
| Acknowledged records vanished and their offsets were used again, with no trouble shown. | A replica was moving, so two voters knew of four. The other two had removed one of them, committed as a majority of three, and then both lost their disks. Two of four did not count as a lost majority. | It does. The operator revives the shard, past a hole. |
| A produce, and in another seed a fetch, got no answer for 10 s. | Both followers had no room, but answered heartbeats. So the leader kept its quorum, and committed nothing. | A leader that commits nothing for 4 s steps down, or for 6 s if no voter is full. |
| A shard changed leaders twice in every 3 s. | Its leader was cut off from the third voter, so it took the preferred one's short disk for what the majority had. That one heard both, and handed back. | Silent voters count in judging an heir. |
| No log was ever emptied on a full disk. | After an outage the catalog's checkpoint grew twelvefold with seals that waited for the archive. It took the room for the entry that says they are archived. | It leaves that room, as the shards' checkpoints did. |
| A dead broker came back. | The simulator gave it a wrong bucket after faults had been called off. | In the simulator. |

For the leader that cannot commit, a deadline for each kind of waiter was also considered. It would let reads carry on, but takes three mechanisms where stepping down is one,
and a coordinator cannot forget a change whose fate is unknown. The first patience, 4 s for all, deposed a leader whose only live follower had a disk that stalled for 5 s.

## A removed voter that counted as a lost disk

One seed said that a partition had forgotten a producer. The first guess was eviction, since that seed had a low bound on producers. In truth the
operator had revived the shard, as the status advised, after the loss of only one disk.

A replica was moving, and broker 4 was being removed from four voters. After a power cut everywhere, only broker 1 still knew that the removal had
committed. It told 4, which went on as a learner, under a disk id that is not registered. Then 1 lost its disk. The others again took all four for
voters, counted 1 and 4 as lost, and two of four are a lost majority (see above). The shard stopped, with all its records on three disks.

| option | verdict |
|---|---|
| The learner stores the commit index that it was told | A crash between the new id and the copy leaves the same state. |
| A learner that was a complete voter still answers as complete | Its disk does not record that, so this needs a new format. |
| Two of four are no lost majority if the best log holds the change that follows those four | Chosen. The rule guards against a removal that nobody else heard of, and that cannot have committed beside this one. |

The argument is at `RecoveryResponses::lost_majority`. It holds for commits, but [the model](model-checking.md#two-wipes-at-once) then showed that elections needed one more rule.

## Twenty thousand fresh seeds

`scripts/seeds FIRST COUNT` spreads seeds evenly over its plans. 20,000 take about eight core-hours. Every run took seeds that had never been used.

| first seed | code | failed of 20,000 |
|---|---|---|
| 40000000 | 053ae816 | 6 |
| 42000000 | with the first cures below | 1 |
| 43000000 | also a new detector of limping, short logs for laggards, and KIP-848 | 2 |
| 44000000 | with the cures for those | 4 |
| 45000000 | with one of those cured | 2 of about 13,000, stopped for the cures |
| 46000000 | with all but 45007939 cured | 0 of 7,000, stopped for that cure |
| 47000000 | d2cc6fd2 with af46c692 and 57bf71c9: every cure below | **0** |

Three more were left from 14,500 earlier seeds.

**Where the broker was wrong**

| seed | what happened | why | cure |
|---|---|---|---|
| 40001761 | A partition's leader epoch fell. | It was added in a command that was lost with the catalog, and its shard was lost too. It was added again on a shard of a lower incarnation. | Such a partition skips epochs as it skips offsets. |
| 40009157, 40014149 | A voter downloaded the catalog for ever. | The leader dropped its whole log every 0.4 s, and a download took 0.45. A finished offer was also repeated for 1.8 s. | The sender keeps the entries meanwhile, and offers the next checkpoint at once. |
| 30004439 | A broker that stopped for 80 ms in every 100 was never named. | Batches that had waited for room were proposed into an emptied log, and their wait counted as strain. So the leader suspected nobody. | The queue knows when its wait for room ended. |
| 42019893 | A learner had no room for the catalog, and named no cause. | Two checkpoints filled a log of few segments, though each was under a quarter of it. | The trouble also goes by what is left for entries. |
| 44001411 | A leader sealed nothing more. | The file of its active segment was removed, and each repair was written into that same file. (A real file stays readable while it is open, so this needs the simulated disk.) | A repair first mends the active segment. |
| 44004995, 44019960, 45006312 | A restart would have found damage that the scrubber did not. | The manifest of a repair's write was damaged. Recovery took that write for a torn one, and preferred the damaged original. | Only the last write of a start can be torn. |
| 45007939 | A deleted topic came back. | After a revival, voters with a damaged checkpoint of the catalog took their logs for incarnation 0, and dropped them on hearing a peer. The majority was lost, and the status advised a second revival. | The log's indexes tell its incarnation. |

On 90db8283, 20,400 more seeds from 48000000 all passed, over the ten plans.

40009434 was a limping leader that stayed, under the detector that has since been replaced. It was not looked into, and no later seed has done the same.

**Where the simulator was wrong.** Each was shown by its trace, or by printing what the disks and the cursors held.

| seed | what it assumed | what was so |
|---|---|---|
| 30008883 | A shard's voters are what the brokers last announced. | They announced {1,3,4}, and the disks had committed {1,2,4}. The wipe of 1, 2 and 5 did take its majority. |
| 30010697, 40003829, 40004693 | "In sync" is true at the very end of a storm. | A disk had been replaced 0 to 100 ms before another broker was killed for good. A leader now withdraws that word when a socket closes. |
| 42019893 | Every disk holds the catalog. | With a fanout of two it grows in a minute as it would in decades. The operator now grows a disk when the status says so. |
| 43016996 | An offset stands from its acknowledgement on. | A paused coordinator answered after 12 s, and the offset had expired meanwhile. |
| 43017956 | An entry is good if a restart finds it so. | A restart pieced one together from a damaged original and a damaged repair. The running process had neither whole. |
| 44013648 | The survivors' catalog has every seal. | The one that proved a survivor's last entries replaced was only in the archive. |
| 13, 22, 40 and 42 of a story | 400 readers are served within one minute. | 17 cursors were busy all the time, with 28,000 extents at 30 ms each. It now starts 170 at a time. |

**Wrong guesses.** We had taken 30004439 for a leader that kept its lead, behind a catalog that was too large. It led nothing, and the catalog played no part.
For the 400 readers we blamed cursors that had been left behind: closing them after 1 s changed next to nothing. Four times the cache of index pages gained about a tenth. Neither was kept.

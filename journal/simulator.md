# The simulator, and what it found

**Problem.** Every crate had passed its own tests, and the broker ran, but little had tested the whole.

**Choice.** The real node, log, keeper, uploads and cold reader run as tasks on one paused tokio runtime. An event queue of
our own would be faster, but the work on the bucket is async and would have needed a second copy; that was reasoned, not
measured. Clients speak `Request` and `Reply`, so the wire is not covered. Each seed draws a few of 29 kinds of fault. A broken
promise is a panic. A seed simulates about 15 s and takes 105 to 130 ms of one core; the profile is flat.

    cargo run --profile sim -p weir-sim -- run --seeds 10000
    cargo run --profile sim -p weir-sim -- replay SEED

## Counts

About 45,000 runs went into finding the bugs below. After the last fix, 15,000 fresh seeds (from 200,000) ran and 1 failed:
62 simulated hours, 378,319 faults, 28,351 harmed disks, 7,448 restores and revivals,
5,904,001 acknowledged batches and 979,591 cold reads. The goal of 100,000 seeds on one commit is still open.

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

A seed gives another run after any change to the broker, so `tests/regressions.rs` keeps situations and not seeds. Each was
seen to fail with its fix taken out. The third, fifth and last bugs have no test of their own.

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
- The one failure, seed 212030 as of the last fix above: a partition's leader epoch fell from 1048580 to 1048578. Not yet traced.
  Our guess is a partition that a restore lost, added again on a shard with fewer incarnations than the one that had it.

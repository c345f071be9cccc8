# Fencing a replaced disk

**Problem.** [Rejoining](rejoining.md) assumed that a broker has one disk and one process at a time. A life was adopted whenever it answered, and a mark
proves only that a disk is as *its own* last process left it. A review found two ways to lose records by the runbook, and each is now a test that failed:
- Run broker 1 on a second disk, commit while 2 is down, stop 0, and start 1 on its first disk. 1,000 of 2,000 records were lost.
- Cut off broker 1, replace it, and split {0, new 1} from {old 1, 2}. Both sides acknowledged writes.

The simulator could not see either, since it gave each broker one disk and one mark.

## Where the new identity is kept

Only the last of these was built.

| option | why not, or why |
|---|---|
| In the catalog, as Kafka registers brokers | The catalog is itself a log with this problem, and shards must fail over without it (I3). |
| In the log's membership, as in KIP-853 | It takes a leader, so a cluster that lost power could not start. And the laggard, who matters most, lacks the entry. |
| Each voter stores the last disk that asked | With two that ask at once, A keeps one and B the other, and both finish. |
| Each voter stores an *ordered* registration | Chosen. It costs no extra round: the first learns the highest, and the second stores the next. |

**Voters change, and lose their own disks,** so the fence must be handed on. The first plan had a rule for each way: answers, promotions, checkpoints, and a check
before promoting. One rule replaced them all, that of crash vectors (Michael et al., DISC 2017): the whole registry rides on every message, unless the peer has
shown the same digest. Requiring *equal* registries would be simpler still, but would drop the entries in flight whenever a peer rejoins.

**Cost,** by arithmetic: 3 to 16 bytes in each message, about 40 in each write's manifest for each log, and one write on each voter for each rejoin.
A registry keeps an entry of 9 bytes for every broker that has ever voted in that log. Ids have 32 bits, so one replacement in four billion is not fenced.

## What went wrong on paper

- *Learners need no id.* They do: the one that is promoted may have an older self that is also current. But a leader's ruling cannot register it, since the next
  leader may not know, and may promote the other. So a learner takes an unregistered id, and the promotion registers that, ranked by the leader's term.
- *A superseded disk can answer a rejoin like any other.* With A wiped and the new B away, the old B and a laggard would pass for a whole log. It answers as a lost disk.
- *Register as soon as everyone has answered.* Two brokers that start with their volumes unmounted would then supersede their real disks, and a slip would become a
  lost majority. A replica registers only if it could finish.

**What ids cannot do.** Two voters can be started on copies of their disks at once, while the originals are paused. Each copy stores the other's new id, and neither
original hears of any, so those two are still a majority. To wait for a majority of *proven* voters would stop that, but then no cluster could start after a power cut.
It is the [limit](../docs/promises.md) on two disks that are rolled back at once.

## Two live processes

Each would hear that it is superseded, rejoin, and supersede the other. Stopping the loser for good would need an operator in the common case, an old disk whose
replacement has gone. So it rejoins, but each broker lets in only one process for an id: the one that serves, for as long as it is heard. A broker that is given a
taken id by mistake then never gets as far as superseding. Between two that do not serve, the higher life wins everywhere, or each could hold half the voters for ever.
The alarm waits half a second, since a broker that wakes from a pause can meet a restarted peer before it sees the old sockets close. That race was only reasoned about: five tries did not produce it.

## The model

`crates/testing/models/src/identity` has three brokers, of which one gets a second process on an empty disk or a copy, and [clean stops](a-clean-reboot.md).
It found nothing new. `cargo test` runs the first four rows, in about 10 s.

| broker 1 begins as | terms | entries | new ids | also | states, all safe |
|---|---|---|---|---|---|
| a voter | 2 | 1 | 2 | a crash | 755,752 |
| a voter | 2 | 1 | 2 | a clean stop | 2,181,444 |
| a voter | 2 | 1 | 2 | another voter is wiped | 462,886 |
| a learner | 2 | 2 | 2 | | 429,308 |
| a voter | 2 | 1 | 3 | another voter is wiped | 1,406,152 |
| a learner | 2 | 2 | 3 | a clean stop | 11,858,592 |
| a voter | 3 | 2 | 2 | | 17,066,158 |
| a learner | 3 | 3 | 2 | | 26,468,676 |

Two clean stops with a crash did not finish in 150 s.
Without any one of nine rules it finds two leaders or a lost commit, in 8 to 19 steps. The other two, ignoring a superseded voter and its standing down, cover for each
other there, because a reply follows its request at once. **Not modelled:** five voters, late replies, vouching, and the removal of voters.

The simulator has those, with six new faults (`sim/faults/identity.rs`). With every disk given the same id, as before, two of its stories break a promise.
It does not have the choice between two live processes, which is made at the sockets: it sends each broker's messages to either, and ends one process after a while.

## A healthy broker that was put out

Once, in a system test, a second process with broker 0's id rejoined and superseded the first, in a cluster that was 0.7 s old. The logs had it all: the second had been
let in by both other voters. For a second after a process is let in, its peers went by its greeting, in case it had not yet announced itself. But a process greets *before* it is ready.
So two processes seemed not to serve, and the higher boot id won. It needed a young incumbent and a coin to fall one way.
A test that restarts the incumbent, and starts the second as soon as that serves, failed at once. Now a heartbeat that says "ready" always counts.

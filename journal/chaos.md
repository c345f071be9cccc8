# Checking the promises from outside, with real clients and faults

**Problem.** Tests written beside the code share its assumptions. So `tests/chaos` was written from the
public documents alone: 17 claims, checked offline against what clients sent and got back.

## Choices

- **Two kinds of client.** librdkafka shows what applications see, but hides codes and never asks a deposed
  leader twice. So probes make single attempts, and stay with one broker for as long as it claims to lead.
- **Relays, not namespaces,** for partitions: they need no privilege, and can deliver a dead broker's bytes
  late. (Namespaces were not tried.) The price: a relay asks `/proc/net/tcp` who called, which slows with
  every socket on the machine.
- **No search for a linearization.** Offsets already order everything, so each claim is one pass.

## What was run

| Where | Runs | Minutes | Records acknowledged | Faults |
|---|---|---|---|---|
| One busy machine; 3 or 5 brokers; some with TLS and SASL, some with `repair.after=4s` | 18 | 103 | 2.3 million | 1,616 |
| Three machines, real power loss | 1 | 8.8 | 219,000 | 18 power cuts of all, 8 of one, 8 pauses, 10 partitions |
| The same, with `weir bench peak --scale 0.02` alongside | 1 | 7.1 | 161,000, and 16 million of the bench's | 11 power cuts of all, 17 of one (10 with a wipe), 8 partitions |

The runs span six builds; only the last three had every fix below, and none of those on separate machines.
No run altered a record, reused an offset, gave a stale answer, moved a group back, overwrote an object,
outgrew its log, or had a broker exit. None is known to have lost a record: see the open case.

**The check can fail.** Besides its unit tests, it was run with an operator who falsely vouches for a
rolled-back disk. Nine claims broke, the first within seconds.

## What it found

1. **Idempotent librdkafka producers wrote duplicates**, in most runs. The two copies had different producer
   epochs, and the client's log said why: a batch behind a refused one got OUT_OF_ORDER_SEQUENCE_NUMBER,
   on which librdkafka starts a new epoch and resends on all partitions. The first cure, per connection, was
   too narrow: 5 new epochs in 13 minutes, and duplicates still, because the batch before can fail at the
   old leader. See [gaps after a refusal](gaps-after-a-refusal.md).
2. DeleteTopics could get REQUEST_TIMED_OUT, which no client retries. Seen twice.
3. librdkafka's `poll` could return NOT_COORDINATOR from fetching offsets. Seen twice; the groups went on.
4. Brokers that stopped together handed the lead around, 25 terms in 0.3 s.

Each has had a fix, after which 10 minutes showed none of 1 to 3. That is too short to prove the rare ones gone.

The checker was wrong once: it crashed on a librdkafka ack without an offset. It now looks for such a record by key.

## Brokers that could not find each other

Once (seed 12, 5 brokers) a restored cluster's brokers took 120 s to find each other, so the sweep gave up on
its first partition. The other 14 were then read whole, and `weir verify` was clean. Just before, a
restarted broker had reached almost no peer for 27 s, which stalled a shard that needed it.

The likely cause is both the relays and Weir. This is inferred from the logs; the run was not reproduced.

- Only new connections suffered, and a few of those got through. Weir has no timer of 120 s.
- A benchmark with 8,000 connections ran on the same machine, and ended within a second of the first stall's end.
  A relay reads the machine's whole table of sockets for each caller. (Nothing records what ran during the second.)
- A dialler waited 1 s for the greeting, and then dialled again. Once a relay's queue is longer than that, every
  caller has left before its turn, and has joined the queue anew.

Any slow proxy would do the same, so a dialler now waits 10 s for each answer. A slow relay is now recorded.

## A search for long waits

One run on three machines had a gap of 23 s in its acknowledgements, around a power cut. Its logs were not kept, so every timer
between a peer's return and the next acknowledgement was read instead. None backs off: a redial takes 250 ms, a connect 1 s, a
mute replica asks every 50 ms, and a copy starts again after 1.8 s. Two waits were longer than meant, and are mended:

- An idle socket to a silent peer lasted 78 s, not 3 (reasoned, not measured): the second keepalive probe came at the system's default of 75 s.
  A dialler that lost its peer in the middle of a greeting therefore sat out its whole 10 s.
- Looking up a name and trying all its addresses shared one second. With a slower resolver, or a silent first address, a peer was never reached.

Neither adds up to 23 s, so **that gap is still unexplained**. Two guesses, neither tested: a rebooted broker waits for every other
voter (P9), so overlapping faults add up; and a client whose requests were in a machine that lost power hears nothing until its own timeout.
The second was [measured later](#the-check-of-e0d5dd3).

## The last check

A second reader, also without sight of the source, listed the documents' claims afresh and compared them with the checker.

**Where it was lax,** and no longer is:

- The restore came only after everything was sealed, so it could not show an offset being reused. Now acknowledged
  records are lost in it, and with five brokers also in a `revive`. Sealed commits, a user and an ACL must come back.
- An ack without an offset only had to be found by key, and escaped the claims on order and visibility.
- A commit could take effect after any refusal but 44, and a record could lie beyond its own fetch's watermark.

The late changes to watermarks and definite refusals only tightened. The one to the slow network loosened, rightly: it
had asked that a slow leader be replaced, which nothing promises. Five claims are new, so there are 22: searches by
time, retention, leader epochs, holes and access. `--java` adds Kafka's own producer and consumer.

Each row is three clusters side by side, of 5, 3 and 5 brokers, with `--secure --java`; the first had `repair.after=4s`.

| Commit | Seeds | Minutes in all | Requests answered | Records acknowledged | Faults | Moves, restores, revivals | Claims held |
|---|---|---|---|---|---|---|---|
| `fe42420` | 6101–6103 | 20.7 | 1.09 million | 580,000 | 317 | 86, 3, 5 | 22 of 22, without the user and ACL |
| `0d0d35c` | 6201–6203 | 25.3 | 1.36 million | 717,000 | 409 | 104, 3, 6 | 22 of 22 |

One trial run (seed 901) reported a broker's exit. It was SIGHUP, to a paused broker, in the second in which the shell
that had started the run ended. Start a background run with `setsid`.

**Found by following the runbooks:** after a restore, `weir status --wait` does not return until `resume` (the runbook
now says so), and readers of an idle partition [never left the hole](restore.md) (mended in `0d0d35c`).

**Not checked:** a disaster while the load runs, retention by size, DeleteRecords, `vouch`, changes to ACLs under faults.

It was repeated after the last fix to the broker, at `d467ff6`, with `--secure --java`: seed 7001 on five brokers and 7002 on three,
for four minutes each. All 22 claims held in both.

## The check of e0d5dd3

A third reader, again without sight of the source, listed the documents' claims. The checker lacked six: retention exact to the
record, retention by size, DeleteRecords, requests by topic id across a topic's lives, batches with a gap or an old epoch, and
changes to ACLs. There are now 25 claims. The faults lacked a new broker, a rolling restart, an interrupted copy and `vouch`.

**The new claims can fail.** The probes were altered to tell a real cluster one thing and the history another: 3 s less retention,
a batch less, one offset more, the newest id for an old one, a gap without a producer id, a revocation of nothing. Each was caught.

| Where, all with TLS and SASL | Runs | Minutes | Records acknowledged | Faults | Claims held |
|---|---|---|---|---|---|
| One machine, `--java`; eight of five brokers with `repair.after=4s`, one of three; seeds 8101–8105, 8201–8204 | 9 | 78.8 | 2.2 million | 1,073; 326 moves, 9 restores, 20 revivals | 25 of 25 in each |
| Three machines that lose power | 3 | 14.4 | 335,000, and 1.25 million of `weir bench` | 20 power cuts of all, 18 of one, 11 wipes, 13 partitions, lost packets | 25 of 25 in each |

Three of the nine had a `seal.interval` of 4 or 8 s, so that faults met paced uploads. On the three machines 125 requests had no
answer within 10 s. Each was waiting in a machine as it was cut off or lost power, and the history was told so, for those requests alone.

**The long gap is a client's timeout,** or at least one like it is. Beside the load ran a probe that gives up on a connection
after 0.5 s. After a power cut of all three brokers it had an ack again in 2.2 to 3.3 s, of which 1 s or more was the outage. No gap of 23 s
came by chance. So the brokers were paused for a second before the cut, which leaves requests received but unanswered. Then librdkafka
had no ack for 60.3 s, and with `socket.timeout.ms=10000` for 10.7 s; the probe's gap was 3.3 s both times. A client that has nothing more
to send never hears that its connection is gone. The old run's logs are lost, so its 23 s cannot be traced to this.

**What the power cuts cannot show.** A control with `fsync` and `fdatasync` stubbed out lost nothing. The log is opened with
`O_DIRECT | O_SYNC`, and those machines keep direct writes whether synced or not. So only the simulated disks test the log's syncs.

**The system tests on two cores,** for the first time: 437 passed and 3 failed, in 22 minutes.

- A log full of single records grew a broker by 116 MB, where the test allows 100.
- aiokafka's consumer read everything through three kills, and then never exited. It seems to have lost its coordinator as it
  closed: it stops looking for one then, yet waits for its last commit. That is read from its source and its log.
- A Java consumer with SCRAM did not get its records in 120 s, with no fault injected. The test was wrong: its records were dated
  1970, so retention took them if a seal came before the reader. With a seal every 200 ms it passed on none of four machines, and with
  today's dates 16 times of 16. The first was [huge pages](bugs/huge-pages-and-a-small-log.md), and the second is open.

`weir bench` checks a certificate against the address that a name resolves to, so it refuses one that has only names.

After the last two fixes, at e2561d4, one more run of five brokers (seed 71, six minutes, 79 faults) held all 25 claims.

## A second check, from scratch

Another harness was written from the documents alone, with no sight of the code or of `tests/chaos`. It is not in this repository. It found three faults that the first had not:

| it found | because it | cure |
|---|---|---|
| Records were acknowledged into a deleted topic after its namesake had been created: 1,500 in one run | cut single links, and created topics again | [the name is held back](recreated-topics.md) |
| `weir verify` called objects lost that retention had just deleted | ran it beside a live cluster | it holds what it missed against the archive as that ends |
| One corrupt download raised an alarm for five minutes | waited for `weir status` to be clean | the alarm lasts one |

On `d95940b` it then made eight runs of over 20 minutes, with TLS and SASL, one of them on separate machines. Java, librdkafka and franz-go had 137.6 million records acknowledged, at about 15,000 a second a run, through
some 2,700 faults, 2,858 moves and 8 restores. None was lost, altered or reordered, and none of an idempotent producer's was repeated. It caught all 19 doctored records, and a broker that did not sync.

Two things remain. Seven requests waited 27 s on a broker that lost power twice; we take that for TCP's back-off. And in three runs Java's producer stalled some partitions for 120 s, and then failed 287 records that were
stored. Fourteen runs aimed at that did not reproduce it. If it is retrying a batch older than its last five, DUPLICATE_SEQUENCE_NUMBER would end the stall, but would vouch for a batch that the ledger cannot match (I2).

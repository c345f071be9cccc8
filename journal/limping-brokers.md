# Detecting and replacing a leader that is slow but alive

A dead leader cost 100 ms. A slow one cost seconds, for as long as it was slow, while the status said that all was well. Only silence and a stalled
disk were noticed. On nine separate machines that, and not the steady state, set the p99: a broker whose host took its processor kept its shard for a
whole run, and one whose large packets were dropped acknowledged nothing for 100 s, since its heartbeats passed.

`scripts/limp` causes each such fault under load, and prints what the clients felt. `health/lib.rs` has the design.
This entry tells of the first two versions. [The present one](judging-by-harm.md) has no waits after false alarms, and has the current figures.

## Who should judge

| option | for | against | |
|---|---|---|---|
| The leader watches its own commit time. | No new messages. | It looks the same when all are slow, so every leader would move under overload. Nothing tells when it is well again. | reasoned |
| A list of causes: steal time, retransmissions, the disk's queue. | Names the fault. | Misses whatever is not listed, and fires for causes that no client feels. | reasoned |
| Each broker scores itself, and the catalog's leader evicts it, as TiKV's slow-store score does. | Proven. | It takes many seconds, and the catalog's leader may be the one that limps. Failover must not need the catalog (I3). | reasoned |
| Two leaders order every request, as in Copilots. | No detection, so no onset. | Kafka's clients send to one broker. Twice the work, always. | reasoned |
| Depose a leader whose throughput falls, as Aardvark does. | Simple. | With 100 ms of delay the throughput is unchanged. | reasoned |
| **Peers time a round trip and a write, and compare.** | Measures what the shard would take under another leader. The same probes show recovery. | 40 messages a second for each peer. | built |

The papers on gray failure say why the last works: a fault that the broker cannot see is plain to those who depend on it. Limplock is the warning that
one slow machine spreads its slowness through whatever waits for it, and that did happen here (see the third wrong guess).

A verdict takes a majority of one log's voters. That is exactly the set that could commit without the suspect, and it makes one bad link nobody's fault.

## How the lead is taken away

A transfer needs the transferee to hold every entry, and those are what a thin link or a wrong MTU holds up. So after 100 ms the followers drop the leader's
messages and hold the election that they would for a dead one. That needs no new Raft message, and to Raft it is only loss.
The transfer is still tried first, because it leaves no batch's fate unknown.

## How clients hear of it

Stock clients ask who leads only after a refusal or a closed connection. A request that is stuck on the bad link gets neither. So a broker whose link limps resets its
connections once it leads nothing. A reset is one small packet, where a close would queue behind what is stuck. Both were built.
The slowest acknowledgement in ms, on default settings, with a fault of 12 s, one run each on a very busy machine:

| | Java: large packets dropped | librdkafka | Java: thin link | librdkafka |
|---|---|---|---|---|
| `b583c67` | 13,134 | 13,133 | 11,011 | 11,247 |
| a new leader, and no reset | 13,227 | 13,293 | 829 | 1,935 |
| **a new leader, and a reset** | 1,139; 1,065 | 1,214; 1,001 | 1,277; 926 | 1,075; 952 |

The last row has two runs. Without the reset the wait ends only with the fault. With stops of 80 ms, the slowest were 383 and 511 ms.
A frozen broker, or one without power, can reset nothing. There the client's own timeout still sets the wait.

## When it leads again

A fixed wait either keeps a broker out for minutes after a hiccup, or lets a fault that comes and goes catch it again. So the quarantine is 3 s plus the time
since the broker was last fit. A fault of 10 s in every 20 then costs one change of leader, and one more when it is over. Some faults show only under a leader's
load, so a relapse doubles the wait.

## The first version made a healthy cluster worse

It met every target below. Then it ran on nine separate machines at half of `peak`, with no fault. Each broker hiccuped about once a minute, and each hiccup was a verdict:
46 in five minutes, and 127 elections. Quarantines doubled, until one broker led three shards and its link was full. The p99 sat at 2 s for 40 s, where even leads gave 55 ms.
In another run, on quiet machines, a slow disk was found seven times in eight minutes.

The comparison was right each time: that broker was slower than the rest, for a second. What was missing is that a move has a price. These were added, all reasoned from those logs:

| rule | why |
|---|---|
| 25 ms is tolerated, not 10. | Shared machines are 10 ms late all the time. |
| A verdict that ends within 5 s of being acted on is a false alarm. After one, a verdict must stand for 3.5 s, and up to 30 s after more. | A quiet cluster keeps its quick reaction, and a noisy one pays for one needless move. |
| A slow disk must always last 3.5 s. | The followers commit without it. On `b583c67` it cost the clients almost nothing. |
| One broker in nine is unfit at a time. TiKV has a like rule. | The rest must have room. |
| If a stand-in is found slow, the quarantine ends. | It is slow because of the move. |
| Only a bad link resets clients. | Any other broker can still refuse them. |

The price is that a real fault in a noisy cluster waits 3.5 s or more. A fixed wait for every verdict was the other option, but any that rides out a hiccup misses the 2 s for an onset.
`crates/core/health/tests/caution.rs` plays 200 such hiccups, and one lead moves.

## What was measured

Nine brokers on one quiet 32-core machine, at 0.4 of `peak`, each with a network namespace and a modelled disk: `scripts/limp --scale 0.4 --lasts 9`.
The p99 is of the four seconds from 5 s after the onset, against a healthy run's. Three runs of `22c932b`, whose healthy p99 was 22.1, 15.0 and 12.0 ms, and one of `b583c67`, at 18.2.
A ratio below 1 is the machine's noise: the first healthy run was slow. Against the best healthy run, the worst of the twelve is 1.54, and the others are 1.42 or less.

| fault | p99, against healthy | slowest, ms | named in, s | `b583c67`: p99, ms | slowest, ms |
|---|---|---|---|---|---|
| target; goal | 1.5; 1.1 | 2,000; 500 | 5 | | |
| a fifth of the processor | 0.84, 0.89, 1.06 | 257, 273, 189 | 0.5 to 0.6 | 171 | 374 |
| a third of the link | 0.74, 0.83, 1.02 | 622, 689, 699 | 0.4 to 0.5 | 6,128 | 10,666 |
| large packets dropped | 0.77, 0.85, 1.07 | 745, 654, 735 | 0.5 | 10,748 | 13,861 |
| a disk of 100 operations a second | 0.69, 1.03, 1.16 | 42, 42, 37 | 4.1 | 13 | 39 |

The first version's twelve ratios were 0.89 to 1.47, its slowest was 699 ms, and it named the disk in 0.5 s.

That kernel had no `netem`, so delay and loss were measured only on nine separate machines, and **only with the first version** (`8314a19`), at a tenth of `peak` from 12 producers. Their traffic went through tunnels, and a
healthy second's p99 was 14 to 22 ms. One run each, with the range of the seconds' p99 from 5 s after the onset:

| fault | p99, ms | slowest, ms | named in, s | `b583c67`: p99, ms | slowest, ms |
|---|---|---|---|---|---|
| 100 ms of delay | 15 to 54 | 399 | 0.7 | 271 to 288 | 493 |
| 5% loss, three runs | 13 to 25 | 236, 234, 361 | 1.2, 1.1, 1.9 | 16 to 154 | 650 |
| the same, beside a voter whose disk was slow by itself | 15 to 46 | 427 | 8.0 | | |
| a disk of 100 operations a second | 14 to 24 | 67 | 0.7 | 17 to 38 | 56 |
| a third of the link | 14 to 22 | 636 | 0.7 | 14 to 5,448 | 5,816 |
| a fifth of the processor | 15 to 22 | 166 | 1.1 | 82 to 93 | 1,022 |

The most changes of leader that any log had. Those on one machine are from a very busy one:

| | target | first version | present version | `b583c67` |
|---|---|---|---|---|
| two minutes of a fault that comes and goes: processor, link, packets, disk | 4 | 1, 1, 1, 3 | processor 1, packets 1 | |
| the same on separate machines: delay; loss beside that slow disk | 4 | 1; **5** | | |
| every link at half of its need | 0 | 0, 0, 0, **1**, 0 | 0, 0, 0 | 0 |
| all lose power and start at once | 2 | 2, 2, 2, 2; 2 on separate machines | 2 | 5; 8 |

Four such two-minute runs at once starved the machine, so that a healthy second's p99 was 2 s. The present version then took 24 to 30 s to name a fault, missed the disk, and changed leaders 5, 4, 13 and 1 times.

## Wrong guesses

1. **"When all are slow, the comparison takes care of itself."** With every link at half of its need, TCP connections stall at random for seconds, and some broker is
   always three times worse than the rest. Four of nine were found to limp within two seconds, and shards changed leader twice. Now a broker whose own producers keep waiting
   over 100 ms, or most of whose peers say so of theirs, weighs no evidence.
2. **"A broker is excused only if it does more than the others."** On separate machines near their limit, the first to saturate did the same work as the rest. It gave its
   shard to one that was nearly there. Now its queue of entries is not held against it while it keeps pace with the others at a load that it has never coped with.
3. **"Producers that wait mean overload."** In the simulator the catalog's leader limped, so seals were slow, logs filled and producers were held back. Every broker took that for
   overload, and the leader stayed. Waiting for room no longer counts.
4. **"The voters are those that the catalog wants."** The planner replaced a limping broker, its peers stopped probing it, and it was elected again while it was still a member.
5. **"The 108 changes in a second after a power cut were a storm of timeouts."** They were transfers. A broker that had not caught up handed its shards to any voter,
   and none had caught up. It now hands them only to one that has.
6. **"The followers hear a verdict together."** Once verdicts had to wait, each follower dropped the leader's messages at a moment of its own, and no election had a majority.
   One seed in 1,400 showed it. A follower now joins in when another campaigns.

## What is left

- The onset costs what detection takes, about 400 ms for a stall, and then the 100 ms of grace, the election and the client's search.
- The test is relative. On a machine whose own noise is 100 ms, a disk at 100 operations a second took up to 10 s to stand out, or never did.
- Two that limp among three voters hide each other. On separate machines, 5% loss took 7 to 8 s to find beside a voter whose disk was slow by itself, and 1 to 2 s otherwise.
- A broker that limps from its start, and leads clearly more than its peers and over 5 MB/s, passes for overloaded.
- One seed of 2,200 found a voter of the catalog that never catches up after its disk was slow. The catalog was five times its log's quota, and was checkpointed again before each copy had arrived.
- Probes do not cross the threads that serve clients, nor a network that only clients use.

## What the status says

The status says `broker N limps`, and where its time goes. Its peers find it clearly slower than each other, so they have taken over what it led. Clients need nothing from you.

| it says | look at |
|---|---|
| it keeps pausing | other processes on its machine, a limit on its container's CPU, or steal time |
| its writes are slow | its disk, and any limit on the volume's operations or bandwidth |
| its large messages are late or lost | its link's bandwidth, and the MTU along the way |
| its answers are late or lost | delay, loss or congestion on its link |

It leads again by itself, once it has stayed well for as long as it limped. Each relapse makes that four times as long, up to ten minutes,
unless the broker that stands in for it is struggling. So a machine that is too weak for a leader's load soon leads seldom. If it limps for `repair.after`,
its replicas are rebuilt on other brokers. If it is meant to be far from the others, raise `tuning.tolerated_delay` on every broker.

# A broker that limps

A dead leader cost 100 ms. A slow one cost seconds, for as long as it was slow, while the status said that all was well. Only silence and a stalled
disk were noticed. On nine separate machines that, and not the steady state, set the p99: a broker whose host took its processor kept its shard for a
whole run, and one whose large packets were dropped acknowledged nothing for 100 s, since its heartbeats passed.

`scripts/limp` causes each such fault under load, and prints what the clients felt. [ARCHITECTURE.md](../ARCHITECTURE.md#a-broker-that-limps) has the design.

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

Stock clients ask who leads only after a refusal or a closed connection. A request that is stuck on the bad link gets neither. So a limping broker resets its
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

RESULTS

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

## What is left

- The onset costs what detection takes, about 300 ms for a stall, and then the 100 ms of grace, the election and the client's search.
- The test is relative. On a machine whose own noise is 100 ms, a disk at 100 operations a second took 8 to 9 s to stand out, in two runs of three.
- Two that limp among three voters hide each other. On separate machines, 5% loss took 7 to 8 s to find beside a voter whose disk was slow by itself, and 1 to 2 s otherwise.
- A broker that limps from its start, and leads clearly more than its peers and over 5 MB/s, passes for overloaded.
- Probes do not cross the threads that serve clients, nor a network that only clients use.

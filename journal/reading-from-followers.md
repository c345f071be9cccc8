# Reading from followers, without a stale high watermark

**Problem.** Only leaders served. Each record is read six times, and two thirds of that crossed zones: $84,000 a month, by the guide's prices.
A hot partition also had one machine's link, which its readers shared with its acknowledgements. Every shard already had a replica in each zone.

KIP-392 lets a leader name another replica to a consumer that sets `client.rack`. But Kafka's followers serve whatever high watermark they last heard,
and P6 forbids that.

## How a follower knows that it is current

These were reasoned, and only the last was built.

| option | a fetch waits for | why not |
|---|---|---|
| serve what is applied, as Kafka does | nothing | It breaks P6. |
| a lease from the leader | nothing | It needs clocks, and every acknowledgement would wait for the slowest follower that holds one. |
| ask the leader, which then asks a quorum (thesis §6.4) | two round trips, and up to 2 ms for an entry to ride on | It is kept for learners, and for more than three voters. |
| **ask the leader, and count the question as a confirmation** | one round trip | |

The request bears the follower's term and is sent after the fetch arrived. If the leader is still in that term, two of three voters were, so nobody else had been elected
when the fetch arrived. That is all that a round of heartbeats would show. A consumer that keeps up waits for its fetch tick anyway, and the round trip mostly hides in that.

A follower used to hear of the last commit of a burst after a lull of 10 ms. While any follower has readers, that is 2 ms.

## What a follower keeps

| option | why not |
|---|---|
| a leader's whole tail on every replica | It triples memory and copying, also where nobody sets a rack. |
| only what arrives after the first fetch; the leader serves whoever is behind | Simplest. But readers who lag on a full link never reach the end, so they never leave the link that makes them lag. |
| **the partitions that are read, with their earlier records read back from the log** | |

These too were only reasoned. With the last, a follower can serve any offset, so the leader need not know what it holds. One trap: a follower applies entries
before its own disk has them, and the disk may meanwhile hold the entries that they replace. So a read-back waits for the write.

## How clients leave a follower

This is from their sources. The second row and the last two are tested with each.

| the follower | Java | librdkafka | franz-go | sarama |
|---|---|---|---|---|
| says 6, not leader | goes to the leader | goes to the leader | **stays for 30 minutes**, unless the leader changes | goes to the leader after 2 s |
| closes the socket | goes to the leader | goes to the leader | goes to the leader | goes to the leader after 2 s, and reports it as it does any lost broker |
| says 78, offset not available | goes to the leader | goes to the leader | not looked at | **tells the application** |
| names a replica, without an error | goes there | goes there | goes there | goes there |
| names a replica, with an error | heeds the error | goes there | goes there | heeds the error |

The fourth row is the gentlest. But an answer without an error must have a true high watermark, which a follower that is cut off does not know. So a refusal is the last row:
error 6, and the leader's name. A follower that knows no leader names another replica, which sends the client on.

For the same reason a leader is confirmed before it sends a reader away. And since its view of a follower may be wrong, it remembers at which offset it sent each connection away.
One that returns at that offset is served for 10 s. That one rule covers every cause, even a follower that the client alone cannot reach.

## Figures

**`fleet`**, at 887ceb4. Nine brokers and six generators on machines of 8 cores, in three zones. A round trip is 2 ms in a zone, the least that these machines give, and 3 ms between zones.
A share scales the rate, topics, producers and groups. Each run is 15 s after 6, with random data, on one cluster, in this order. Every record matched, and no error would have reached an application.

| share | reads from | across zones | ack p50, ms | p99 | end to end p50 | p99 | cores | a broker was found to limp |
|---|---|---|---|---|---|---|---|---|
| 10% | leaders | 65% | 15.1 | 35 | 20.6 | 53 | 10.6 | |
| 10% | its rack | 0 | 12.4 | 21 | 20.8 | 39 | 10.4 | |
| 20% | leaders | 67% | 16.2 | 30 | 22.4 | 46 | 14.3 | |
| 20% | its rack | 1.3% | 13.8 | 27 | 25.3 | 58 | 13.3 | yes |
| 33% | leaders | 63% | 23.3 | 74 | 34.3 | 124 | 15.7 | |
| 33% | its rack | 0 | 18.4 | 74 | 42.6 | 1,848 | 14.5 | at its end |
| 20% | leaders | 67% | 15.5 | 33 | 21.8 | 52 | 14.1 | just before |
| 20% | its rack | 0 | 14.0 | 26 | 25.6 | 52 | 13.6 | |
| 20% | leaders | 68% | 17.1 | 36 | 23.8 | 54 | 14.5 | |
| 20% | its rack | 6% | 15.7 | 50 | 29.7 | 109 | 12.9 | yes |
| 20% | its rack | 0 | 17.1 | 71 | 33.2 | 121 | 13.1 | |
| 20% | leaders | 66% | 17.4 | 59 | 25.2 | 83 | 13.9 | |
| 10% | leaders | 68% | 14.6 | 32 | 20.0 | 45 | 12.0 | |
| 10% | its rack | 4% | 12.5 | 26 | 21.2 | 49 | 11.2 | yes |
| 10% | its rack | 15% | 12.3 | 27 | 19.8 | 145 | 10.8 | three times |
| 10% | leaders | 67% | 12.8 | 25 | 17.4 | 34 | 11.4 | yes |
| 20% | its rack | 14% | 15.2 | 31 | 26.1 | 60 | 12.8 | just before |

A third is more than these machines carry. In the run with racks, the consumers of one generator's machine fell 3 s behind, and those of the other five did not.

| target, at 20% | result | |
|---|---|---|
| at most 5% across zones | three runs of five | **missed** whenever a broker was found to limp for long |
| end-to-end p99 at most 5 ms above leaders' | 60 against 53 ms in the median runs; 109 and 121 in the worst | **missed** |
| ack p99 within 10% | 31 against 34 ms in the median runs | met at the median only |
| MB/s a core within 10% | 8% better | met |

Seven of the eight verdicts that a broker limps fell in runs with racks, each for about a second of slow writes. The cause was not found. A follower's tail touches fresh memory, which is slow on
these machines. Or the network, being quieter, lowers the bar at which a broker counts as slow.

Three changes followed:

- Readers waited out a broker's quarantine, which is the likely reason that 14% crossed zones in the last run. They now return when the verdict ends.
- From acknowledgement to consumer took 11.5 ms at p50, against 6.3 from leaders, and a fetcher was answered every 14 ms in place of every 8. The likely cause is that a request waited for the one
  before it, and its answer for the next append. Requests may now overlap, and the answer itself commits the entry.
- The detector of [limping brokers](limping-brokers.md) became more cautious.

**`fleet` again**, at 7caf32a, with all three. The share is 20%, and the layout is the same, but these are other machines, so compare only within a table.
Their least round trip was 4 ms, and zones were set to 5. The runs are in order. The first was meant as a warm-up, and is not counted.
Every record matched in every run, and no error would have reached an application.

| reads from | across zones | ack p50, ms | p99 | end to end p50 | p99 | cores | new verdicts that a broker limps |
|---|---|---|---|---|---|---|---|
| its rack, to warm up | 7.1% | 22.5 | 64 | 38.1 | 534 | 10.8 | 3 |
| leaders | 68% | 21.7 | 52 | 30.6 | 74 | 10.4 | 2 |
| its rack | 0.05% | 19.0 | 43 | 31.7 | 84 | 11.2 | 0 |
| leaders | 67% | 20.3 | 59 | 29.1 | 85 | 10.9 | 2 |
| its rack | 5.8% | 19.9 | 66 | 34.6 | 4,518 | 10.8 | 3 |
| leaders | 66% | 24.3 | 105 | 37.0 | 142 | 10.4 | 2 |
| its rack | 1.6% | 26.6 | 77 | 45.6 | 208 | 10.3 | 1 |
| leaders | 67% | 24.8 | 106 | 37.0 | 144 | 10.0 | 5 |
| its rack | 0 | 22.2 | 62 | 39.3 | 1,518 | 10.3 | 0, but one still stood |
| leaders | 67% | 22.7 | 69 | 33.0 | 96 | 10.4 | 0 |
| its rack | 1.1% | 21.3 | 63 | 39.7 | 158 | 10.5 | 1 |

| target | result | |
|---|---|---|
| at most 5% across zones | four runs of five; 5.8% in the other | **missed** once |
| end-to-end p99 at most 5 ms above leaders' | 208 against 96 ms in the median runs; each run was at least 10 ms above the one before it | **missed** |
| ack p99 within 10% | 63 against 69 ms in the median runs; one run was 10.3% above the one before it | met at the median |
| MB/s a core within 10% | 1% worse in the median runs, and 8% in the worst pair | met |

All 19 verdicts named one broker, most for slow writes. No fault was injected, so its machine was probably slow. This time they were no more common with racks.

**Some readers fell 6 s behind**, in the two runs whose p99 is over a second. Only that broker's zone suffered, and both stalls came about when a 10 s verdict ended and readers could return to it.
The cause was not found. A likely one is that the follower was reading its partitions back from a slow disk, and did not send their readers away meanwhile.
That [proved right](readers-that-come-to-a-cold-follower.md), and [the targets were measured again](where-a-followers-readers-lose-time.md).

Overlapping requests showed no gain. End to end exceeded the ack by 17 ms at p50, against 10 from leaders. The round trip was twice as long, though, and no run compared the two designs.

**One hot partition** with six groups, three brokers on links of 100 MB/s, on one busy machine. Each row is three runs of 10 s.

| reads from | MB/s | ack p50, ms | ack p99 | end to end p99 |
|---|---|---|---|---|
| the leader | 8 | 5.8 to 6.0 | 14, 14, 19 | 25, 26, 219 |
| the leader | **9** | 7.0 to 7.8 | 18, 19, 25 | 202, 223, 430 |
| the leader | 10 | 14 to 15 | 26, 28, 33 | 537, 572, 615 |
| the leader | 11 | 20 to 21 | 40, 88, 127 | 1,995 to 2,630 |
| its rack | 14 | 5.2 to 5.4 | 15, 15, 18 | 26, 28, 33 |
| its rack | **16** | 6.4 to 7.0 | 17, 17, 20 | 32, 33, 155 |
| its rack | 18 | 15 to 17 | 41, 52, 68 | 308, 401, 430 |

That is 1.8 times the rate for an ack p99 of about 20 ms, and at least 1.6 wherever the line is drawn below 35. It is also all that there is to gain: the leader's link carried nine copies of each byte, and now carries five.
In single runs on links of 50 MB/s, up to 10% crossed zones once the leader's link was full.

```sh
scripts/bench --brokers 3 --shards 1 --racks 3 --links 100 --set seal.size=16MB \
  workloads/hot.toml --scale 1.6 --set consumers.tail.client_rack=true
```

## Can the checks fail?

Half of the simulator's seeds have a consumer that asks any replica, whatever the views say. In 2,200 seeds, followers served it 41,000 times, and none was stale. Three bugs were planted:

| the bug | caught by |
|---|---|
| a follower serves before it has applied as far as it was told | the simulator, at seed 3: P6 |
| a fetch shares a request that was sent before it arrived | the Raft crate's own chaos test; not by 600 seeds of the simulator |
| a leader answers without a quorum | a scripted test of one replica; not by those seeds |

## Wrong guesses

- That followers would cost processors. They saved 8%: a consumer fetches from three brokers in place of nine, so there were 60% fewer requests. On the second set of machines they saved nothing.
- That a cheaper confirmation would make readers faster than at the leader. At the median they were 3 ms slower or more.
- That a limping broker's quarantine would suit readers as it does leads.

## Stock clients

Records were held up for this long in single runs of `tests/clients/test_racks.py`. sarama waits 2 s after any error. kafka-python and aiokafka were not measured.

| client | its follower is cut off | its follower dies |
|---|---|---|
| Java, librdkafka | 0.4 s | 0.1 s |
| franz-go | 0.4 s | 0.3 s |
| sarama | 2.5 s | 2.1 s |

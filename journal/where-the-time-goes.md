# Where the time goes in the main job, on separate machines

**The questions.** One machine cannot answer them, because its brokers and generators share 32 processors and no link is a limit.

1. What can these machines' links, disks and processors do? Five machines answer that.
2. How near to full size do they carry the main job, and where does an acknowledgement's time go there? That takes nine brokers, and enough generators and stores not to be the limit.
3. What breaks first under more load, keyed producers, many connections, a hot partition, a storm of replays, the loss of a zone and a power cut? The same machines answer that.
4. Why did p99 double from 9 brokers to 27, why were there gaps of 8 s after a zone returned, and why were consumers 8 s behind on 27? The first and the last take 27 brokers.
5. Do the day's changes help, and do the fixes below work? That takes the machines of the second question again.

## The machines

Nine brokers had 8 virtual EPYC cores each, in three racks. Six machines of 3 cores held the bucket, which answered in 50 ms at p50 and 200 ms at p99, and 17 or 18 of 4 cores ran the generator.
`scripts/apart/machine.py` plays each machine's part and prints the tables, and `scripts/apart/limits.py` measured this:

| | idle | under the main job |
|---|---|---|
| a round trip between two machines, p50 | 1.8 to 3.5 ms | 3 to 13 ms |
| the same, p99 | 4.5 to 9 ms | 14 to 59 ms |
| a synced write of 128 KiB, p50 and p99 | 0.15 and 0.27 ms | the log's writes take 1.2 to 2.7, and 9 to 29 ms |
| synced writes of 4 MiB | 4.4 GB/s | |
| a link, in large writes | 730 MB/s out on 1.6 cores, and 580 MB/s in | about 30,000 packets a second each way take 1.3 cores |
| how late a thread wakes from a sleep, p99 | 0.17 ms | 2 to 4 ms, and 9 on the worst machine |
| cores that the host takes from a broker | | 0.75 to 1.2 on average, and up to 4 |

A link is a tunnel with one thread. Small packets fill it long before bytes do. Processors differ by up to a factor of two, and which machine loses its cores changes by the minute.
**So shares and processor time say more here than milliseconds do.** Each figure is one run.

## The size

Full size is `workloads/company.toml`: 1 GB/s of events from 300 producers over TLS, 2,500 topics and 100,000 partitions, three groups that read the tail in their own racks, and 250 groups that replay 2 GB/s.
Each broker would send about 980 MB/s, which no link here carries. **The runs kept every topic, partition and group, and lowered the rates to a tenth, a fifth and a third.**
With all 300 producers, their 200,000 requests a second fill the tunnels at any rate. So the *tenth* and the *third* below have 30 producers, which gives the tenth's requests the size that they have at full size.
Each run measured 20 s, after 40 to 50 s that wrote the history. Every acknowledged record was read back and matched.

## The first table: `8f29153f`

| | a tenth | the same on `a3d1acb5` | a third | a tenth, from 300 producers | the same on `a3d1acb5` | a fifth, from 300 producers |
|---|---|---|---|---|---|---|
| MB/s acknowledged | 100 | 100 | 323 of 330 | 100 | 100 | 200 |
| MB/s replayed | 230 | 233 | 630 | 227 | 215 | 412 |
| ack p50, ms | 21 | 20 | 45 | 45 | 44 | 59 |
| the least, ms | 8.6 | 9.4 | 17 | 22 | 20 | 29 |
| ack p99, ms | 72 | 117 | 291 | 387 | 232 | 306 |
| the least, ms | 27 | 31 | 66 | 63 | 57 | 74 |
| brokers' cores | 22.9 | 30.4 | 33.0 | 25.5 | 27.9 | 29.1 |
| leads moved while it measured | 0 | 2 | 0 | 4 | 4 | 0 |

**How the least is counted.** An acknowledgement needs half the linger, a round trip from the client, one to a follower, and one synced write. On the idle machines that is 6.3 ms at p50, and about 11 ms at p99.
The rows above use the round trips and writes that were measured in each run, by a bare echo beside the load. For p99 the slower round trip is taken at its p99, and the rest at p50.
The third's p99 is the median generator's. One generator's records waited for 14 s before they were sent, for a reason that [the second table](#the-second-table) gives. The runs with 300 producers had their logs on a loop device, which made writes three times as slow.

Each phase, in ms. The last three columns are the p99 of the median machine, of the machine at 90%, and of the last.

| a tenth | mean | p50 | p99 | median | 90% | last |
|---|---|---|---|---|---|---|
| **the whole acknowledgement** | | 21.4 | 71.7 | 62.0 | 70.3 | 105 |
| unsent: linger, and waiting for one of five requests to return | | 3.0 | 22.3 | 18.1 | 25.4 | 52.6 |
| of that, the generator's lag | | 0.2 | 7.2 | 1.7 | 5.8 | 17.6 |
| from sending to the answer | | 18.5 | 59.0 | 50.9 | 61.1 | 74.7 |
| of that, a bare round trip from a generator | 3.4 | 2.1 | 20.6 | 7.8 | 17.4 | 43.8 |
| **in the broker** | 14.4 | 12.8 | 46.2 | 29.5 | 49.2 | 49.2 |
| in the socket, until a client thread has read it | 1.2 | 0.9 | 6.4 | 4.5 | 8.7 | 8.7 |
| in the shard's queue | 0.5 | 0.1 | 4.2 | 3.8 | 5.3 | 5.3 |
| commit | 8.0 | 7.0 | 25.7 | 18.0 | 28.9 | 28.9 |
| of that, one disk's write | 1.7 | 1.2 | 8.7 | 7.1 | 8.2 | 14.3 |
| of that, a bare round trip between brokers | 3.6 | 2.8 | 13.9 | 9.8 | 17.1 | 18.8 |
| the rest: the shard's mailbox, applying, and the answer's way back | 4.7 | | | | | |
| **sealing:** from a cut until its range is uploaded, which is paced | 7,700 | | | | | |
| a PUT, from its last byte | 13.7 | 7.4 | 74.6 | 65.3 | 237 | 237 |
| **replay:** a fetch of history | 24.9 | 13.6 | 213 | 205 | 224 | 228 |
| a GET | 67.1 | 60.3 | 241 | 241 | 241 | 243 |

| a third | mean | p50 | p99 | median | 90% | last |
|---|---|---|---|---|---|---|
| **the whole acknowledgement** | | 45.0 | 9,527 | 291 | 655 | 14,189 |
| unsent | | 4.6 | 9,642 | 108 | 560 | 14,074 |
| from sending to the answer | | 37.8 | 226 | 175 | 246 | 456 |
| **in the broker** | 35.1 | 28.0 | 201 | 98.6 | 225 | 242 |
| in the socket | 2.0 | 1.1 | 17.6 | 14.8 | 32.0 | 46.9 |
| in the shard's queue | 0.6 | 0.1 | 10.2 | 5.9 | 27.4 | 37.3 |
| commit | 24.2 | 19.3 | 95.9 | 77.1 | 190 | 200 |
| of that, one disk's write | 4.5 | 2.7 | 28.7 | 22.3 | 38.8 | 47.1 |
| of that, a bare round trip | 10.8 | 7.0 | 56.6 | 45.9 | 70.1 | 77.9 |
| the rest | 8.3 | | | | | |
| **sealing:** from a cut until its range is uploaded | 5,500 | | | | | |
| **replay:** a fetch of history | 60.5 | 42.7 | 389 | 336 | 487 | 491 |

The brokers' percentiles are read off histograms, whose last bound is 5 s. *The rest* is a difference of means, so it has none. The oldest unsealed record was 31 s old at most, and the slowest replay kept all its pace at a tenth, and none at a third.

**What a broker's eight cores did,** from the kernel's counts for each thread:

| cores | a tenth | a third |
|---|---|---|
| computing, in Weir | 1.98 | 2.73 |
| in the kernel for Weir: sockets, writes and fresh pages | 0.55 | 0.90 |
| sending: the tunnels | 0.74 | 1.14 |
| taken by the host | 0.75 | 1.21 |
| idle | 3.39 | 1.64 |
| the share of time in which the disk was busy | 29% | 31% |

| cores, running and queued for a processor | a tenth | a third |
|---|---|---|
| shards | 0.75 and 0.32 | 0.82 and 0.98 |
| consumers | 0.63 and 0.27 | 0.62 and 0.75 |
| sealing and other background work | 0.54 and 0.16 | 0.90 and 0.82 |
| producers | 0.18 and 0.17 | 0.51 and 0.59 |
| cold reads and replayers | 0.20 and 0.31 | 0.46 and 1.61 |
| the log | 0.13 and 0.08 | 0.13 and 0.22 |
| logins | 0.10 and 0.10 | 0.12 and 0.27 |

**What it shows.**

- **The cost follows partitions and batches, not bytes.** Three times the bytes cost 1.4 times the cores, and a batch holds 1.3 to 1.7 records. With 4,000 partitions and no replay the same machines took 869 MB/s on 22.5 cores.
- **Tail fetches cost most.** The profile's top is their work for each partition, on the consumers' threads and on the shards' threads, where it delays commits. Applying comes next, on all three replicas.
- **A quarter to a third of the time in the broker is neither queue nor commit.** A gathered leader's one shard thread was 69% busy.
- **The last machine is the one whose host took most.** In each of the six runs, the broker with the worst p99 inside it had lost 2.3 to 3.3 cores. It had no more work than other leaders.
- **The worst seconds, of 0.5 to 1.8 s, follow a lead's move.** Every producer then logs in at the new leader.

## The second table

This is `599e5975` with the two fixes below, on other machines of the same sizes. It has the subscriptions that outlast a fetch and the changes to the produce path, but none that came later. `8f29153f` ran the tenth again on the same machines, straight after it.

| | a tenth | the same on `8f29153f` | a third |
|---|---|---|---|
| MB/s acknowledged | 100 | 100 | 328 of 330 |
| MB/s replayed | 227 | 222 | 626 |
| ack p50, and the least, ms | 16.5 and 9.7 | 19.2 and 10.8 | 45 and 14 |
| ack p99, and the least, ms | 61 and 25 | 62 and 25 | 338 and 75, at the median generator |
| brokers' cores | 22.9 | 28.1 | 32.0 |
| a broker's cores for shards | 0.77 | 0.88 | 0.87 |
| for consumers | 0.39 | 0.68 | 0.57 |
| for sealing | 0.51 | 0.54 | 0.86 |
| for producers | 0.31 | 0.25 | 0.47 |
| for logins | 0.13 | 0.30 | 0.12 |
| of its eight cores: the tunnels | 1.07 | 1.01 | 1.14 |
| taken by the host | 0.74 | 0.84 | 0.86 |
| idle | 3.01 | 2.55 | 2.02 |
| the share of time in which the disk was busy | 34% | 32% | 24% |
| leads moved while it measured | 2 | 2 | 6 |

| a tenth, ms | mean | p50 | p99 | median | 90% | last |
|---|---|---|---|---|---|---|
| **the whole acknowledgement** | | 16.5 | 61.0 | 50.6 | 56.1 | 101 |
| unsent | | 3.0 | 15.3 | 11.8 | 15.0 | 27.7 |
| of that, the generator's lag | | 0.2 | 7.0 | 1.9 | 7.8 | 20.3 |
| from sending to the answer | | 13.5 | 50.1 | 41.8 | 53.3 | 80.5 |
| of that, a bare round trip from a generator | 3.8 | 2.7 | 17.9 | 13.5 | 23.7 | 42.9 |
| **in the broker** | 10.9 | 9.4 | 33.7 | 29.6 | 42.3 | 43.8 |
| in the socket | 0.9 | 0.7 | 3.9 | 3.7 | 4.7 | 4.8 |
| in the shard's queue | 0.3 | 0.1 | 3.1 | 2.8 | 3.8 | 4.0 |
| commit | 7.4 | 6.6 | 23.2 | 23.2 | 26.3 | 28.9 |
| of that, one disk's write | 1.8 | 1.2 | 9.7 | 9.7 | 11.9 | 13.1 |
| of that, a bare round trip between brokers | 4.1 | 3.3 | 13.7 | 12.7 | 15.7 | 16.8 |
| the rest, which was 3.2 on `8f29153f` | 2.3 | | | | | |
| **sealing:** from a cut until its range is uploaded | 7,700 | | | | | |
| **replay:** a fetch of history | 24.9 | 13.7 | 212 | 209 | 218 | 225 |

**At a tenth the brokers need about a fifth fewer cores, and p99 has not moved. At a third nothing has changed.** These are single runs, and `8f29153f` itself took 22.9 cores in the first table, where its leads stayed gathered.
The last broker at a third had again lost the most to its host, 2.8 cores.

**The third's p99 over all records is 6.3 s, and was 9.5.** We first blamed a generator whose host took its cores, but this time none lost more than 0.8.
The slow generator had the same producer in both runs: the one with the hottest of the compressed partitions, about 5 MB/s. Five batches of 16 KB for each round trip of 38 ms carry no more than that. So by arithmetic it is the client's window.

**What stands in the way.** The median acknowledgement is within twice the least at a tenth, and p99 is 2.4 times it. A bare round trip between these machines has a p99 of 14 ms, so they cannot show the target of 10 ms.
In Weir, the work for each batch and partition keeps a broker at 4 to 10 MB/s a core, and its busy threads queue for a processor about as long as they run.

## The third table

This is `32b3f2e4` at a tenth, three times in turn with `a3d1acb5`. Neither was built with link-time optimization, and both had the newer generator. The machines were of the same sizes, but noisier: hosts took 1.0 to 2.1 of a broker's cores on average.

| | `32b3f2e4` | `a3d1acb5` |
|---|---|---|
| MB/s acknowledged | 100; 100; 100 | 97; 100; 100 |
| MB/s replayed | 216; 223; 212 | 89; 137; 175 |
| ack p50, ms | 21; 28; 23 | 45; 34; 30 |
| the least, ms | 13; 17; 13 | 21; 17; 15 |
| ack p99 at the median generator, ms | 79; 95; 75 | 370; 196; 83 |
| ack p99 over all records, ms | 163; 103; 1,269 | 22,970; 217; 357 |
| the least, ms | 44; 48; 40 | 88; 51; 41 |
| brokers' cores | 19.1; 19.9; 22.5 | 24.7; 26.2; 28.7 |
| a broker's cores for shards | 0.81; 0.73; 0.81 | 1.07; 1.24; 1.38 |
| for consumers | 0.47; 0.39; 0.42 | 0.49; 0.59; 0.63 |
| taken by the host | 1.35; 1.82; 0.97 | 2.13; 1.54; 1.20 |
| leads moved while it measured | 0; 0; 0 | 3; 0; 0 |

| the first run of `32b3f2e4`, ms | mean | p50 | p99 | median | 90% | last |
|---|---|---|---|---|---|---|
| **the whole acknowledgement** | | 20.9 | 163 | 79.4 | 117 | 777 |
| unsent | | 3.1 | 57.1 | 20.8 | 194 | 673 |
| from sending to the answer | | 17.9 | 90.1 | 52.8 | 64.4 | 192 |
| of that, a bare round trip from a generator | 6.0 | 3.8 | 34.7 | 15.6 | 43.6 | 84.4 |
| **in the broker** | 13.4 | 12.1 | 43.0 | 42.9 | 46.0 | 46.0 |
| in the socket | 1.0 | 0.8 | 4.8 | 5.0 | 6.8 | 6.8 |
| in the shard's queue | 0.5 | 0.1 | 3.5 | 3.8 | 3.8 | 3.8 |
| commit | 8.4 | 7.5 | 26.5 | 26.1 | 29.0 | 29.0 |
| of that, one disk's write | 3.0 | 1.5 | 21.5 | 7.3 | 28.3 | 37.9 |
| of that, a bare round trip between brokers | 6.9 | 5.0 | 31.1 | 27.8 | 37.1 | 52.3 |
| the rest | 3.6 | | | | | |
| **sealing:** from a cut until its range is uploaded | 6,000 | | | | | |
| **replay:** a fetch of history | 43.9 | 28.1 | 238 | 237 | 245 | 246 |

In that run, 2.1 of a broker's eight cores worked for Weir, 1.1 for the tunnels and the rest of the machine, and 3.2 were idle. Its disk was busy for 29% of the time.

**The brokers need 22 to 24% fewer cores than `a3d1acb5`'s, and replay more.** The median acknowledgement takes 1.6 to 1.7 times the least, and the median generator's p99 about twice the least. The slowest replay kept a third of its pace, and none on `a3d1acb5`.
The last machine is a generator. In the first two runs it is the one with the slowest bare round trips. In the third, one generator's records waited 3 s to be sent, while no broker's p99 was over 67 ms. That looks like the client's window again, but was not traced.
These machines [did not carry a third](full-or-sick.md#the-main-job-and-a-lost-rack).

## At the limits

These used `8f29153f` and 4,000 partitions, with TLS. No record was lost or altered in any. The run of `fleet` ended with 0.14% of its reads not yet made.

| | what happened | why |
|---|---|---|
| `production` from 34 producers, at 492 MB/s | It is carried, with an ack p50 of 26 ms and a p99 of 1.1 s. | The host took 4 cores from one broker. Its shards' queues had a p99 of 476 ms, and the median broker's 3.5. |
| the same at 1 GB/s | 869 MB/s are carried, and 2.5 GB/s read. | The three brokers that lost most cores fill their shards' windows. The others' p99 is under 75 ms. |
| 1,500 keyed producers on every partition | Ack p99 is 60 ms, but one move of leads costs 1.7 s. | Logins: see below. |
| `fleet`: 40,000 vans and 1,200 groups, at a fifth of the rate | Ack p99 is 156 ms, with gaps of 2 to 6 s after leads move. | Logins again. Also, 275,000 fetches a second fill the tunnels. |
| one partition takes 80 MB/s | Ack p99 is 37 ms. Its readers fall up to 13 s behind. | A reader gets 1 MB of a partition for each round trip. |
| 400 replays of 3.7 GB/s | Ack p99 rises from about 80 ms to 2 s, and five leads move. | They fill every broker's link, and a bare round trip takes 230 ms at p99. See below. |
| a rack is cut off and loses power, at 164 MB/s | The longest gap is 0.63 s, and its return costs none. Some readers are 7 to 20 s behind. | Those readers wait on dead connections. |
| all nine lose power | Every shard has a leader 3 to 6 s after the cut, and all 375 million reads match. Some producers wait for 9, 22 and 30 s. | They wait on dead connections. See below. |

## Nine brokers against 27

Each broker had a machine of 4 cores, and `workloads/even.toml` gave it 9 MB/s without TLS. To tell the size of the cluster from its machines, the same 27 machines also ran as three separate clusters of nine, at the same time.

| | ack p50, ms | ack p99, ms | a generator's bare round trip at p50, ms |
|---|---|---|---|
| three clusters of nine | 16, 21 and 14 | 62, 101 and 63 | 4 |
| the same again | 20, 24 and 14 | 84, 133 and 63 | |
| one of 27, with three times the generators | 20 | 102 | 4 |
| the same again | 22 | 199 | |
| the same with `balance.gather = false` | 19 | 70 | |
| the same on `a3d1acb5` | 21 | 145 | 4 |
| one of 27, with the generators of nine | 30 | 101 | 13 |

**Why p99 doubled.** It follows the worst machine that leads, and 27 machines have a worse one than nine. Clusters of nine differ from each other by a factor of two, and the 27 are at or above the worst of them.
The earlier trial also had the same generators for both sizes, which adds 10 ms at p50. A broker's processor time does not grow: 0.72 to 0.87 cores among nine, and 0.74 to 0.83 among 27.
Gathering may make it worse on such machines, because leads keep moving as hosts lose their cores. Without it p99 was 70 ms, for 7 to 18% more cores, but that is one run.
**The aim of 1.25 times is missed** against the median cluster of nine, and met against the worst in one run of two.

**Why consumers were 8 s behind.** It is the reader of the hottest partition, which takes 14 MB/s. It gets `max.partition.fetch.bytes`, or 1 MB, for each fetch, so it falls behind once a fetch takes 70 ms.
At `peak` on 27 brokers the generators' full tunnels made a bare round trip take 24 ms on average, before any record was sent. End-to-end p99 was 9.0 s, on one generator of eight. With a limit of 16 MB it was 1.6 s, beside an ack p99 of 0.66 s. That limit is the client's.

**Why there were gaps of 8 s after a zone returned.** The guess was right. Five seconds after the rack was back, a generator's sockets to it showed `backoff:6`, with a retransmission timeout of 13.6 to 14.3 s.
So TCP would next try about 28 s after the loss, which is when the earlier gaps ended. This build gave the rack its busy leads back only after 30 s, and had no gap.

## Two fixes, and one that failed

Each pair is one run before and one after.

| | before | after |
|---|---|---|
| the longest wait for an acknowledgement when all nine brokers lose power, and start again a second later | 30.1 s | 3.8 s |
| the same when a broker is killed, and 3,000 producers log in elsewhere | 6.3 s | 2.0 s |
| processor time on the threads for logins, for each connection | 2.5 ms | 1.5 ms |
| ack p99 beside 400 replays | 2.0 s | 2.0 s |

**Dead connections.** A producer with five requests in flight sends nothing more. So it never meets the reset that a rebooted kernel would give it, and waits out its 30 s.
The broker now keeps both ends of each connection in a file, and its next process sends one SYN along each. The client's kernel answers with an ACK, and the broker's resets that. It needs no raw socket and no privilege.
The two runs were on different machines, and the leaders were back after 5.6 s in the first and 2.9 s in the second. All 159 million reads of the second matched.
Holding leads back does not help when every broker was lost, and the other brokers cannot know a client's port. Renaming a draft over the file was built first, and dropped, because a copy of a live folder would trip over the draft.
It was not tried through a NAT or a cloud's firewall. If one drops the SYN, clients wait as they did before.
A review found that the SYNs delayed an ordinary restart, since each bind searches the closed connections that the kernel still has on that port. The same calls from a script, on a crowded machine, took 0.1 s for 3,000 and 1.6 s for 10,000, and had done 13,605 of 30,000 after 12 s.
With no such remains, as after a power cut, 30,000 took 0.5 s. So the broker now stops after half a second.

**Logins.** PLAIN ran PBKDF2 for every connection, two at a time. A broker now remembers a keyed hash of each password that has satisfied a verifier. It looks there only once it has a turn to hash, so wrong guesses are no faster than before.
That gains nothing with SCRAM, or where every client has a user of its own. The remaining 1.5 ms is the handshake and whatever else those threads do, and was not looked into.

**Replays on a full link: not cured.** We had their fetches take turns, at a rate that falls with each sign of a full link, as uploads do. Responses were cut to 1 MiB in turn, and to 64 KiB for a fetch that found none within its wait.
On the machines nothing changed, and a bare round trip still took 244 ms at p99. We did not find out whether the sign was ever given, since it needs unsent bytes in two peers' sockets.
Two faults are known. Over a third of the bytes were served from the log and not the bucket, and those took no turns. And in simulated time the rate settled at two fifths of what the link could spare, which fails the trial's own test.
It is in the history, with its revert. A next attempt should pace every reader that is far behind, and go by the peers' round trips. [A later one](full-or-sick.md#replays) paces every reader, by the same sign, and [did not cure it here](full-or-sick.md#replays-are-not-cured) either.

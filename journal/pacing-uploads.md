# Pacing uploads, and other causes of tail latency on separate machines

**Problem.** On three machines, a broker's share of `peak` had an ack p99 of 105 to 141 ms, where loopback gave 9 to 12. With ranges of 8 MiB it was 56. A range of
256 MiB went up as fast as the link allowed, for a second or more in every seven, and replication and acknowledgements stood in the same queue.

## Options

| | |
|---|---|
| Small ranges | Measured, above. They cost 32 times the checkpoints, PUTs and index. |
| A pause between objects, or a multipart upload | Reasoned only. A part is at least 5 MiB, which is still 25 ms of that link. |
| The kernel's pacing on the socket | Reasoned only. The S3 library does not show its sockets, and a range uses many. |
| A fixed limit, as a setting | Reasoned only. Too low and the log fills; too high and it does nothing. |
| **Release the bodies in pieces of 64 KiB, on one schedule for the range** | Built. |

The sealer gives a range three quarters of the time that it took to fill, so the rate follows the traffic and needs no setting. It never goes under 16 MB/s or takes over an
eighth of `seal.interval`. The schedule divides the time left by the bytes left, so a slow bucket uses the time up, and a retry after an outage is not paced at all.

The first plan was a rate that rises with the backlog. One rule replaced it: **any later cut hurries the upload, and a cut that the sealer did not ask for is not paced.**
That covers a backlog, a burst of traffic and a partition's move alike.

The library signs a request and sends its whole body, and its HTTP client takes no stream. So a paced PUT is signed by the library and sent by a client of our own
(`index/bucket/paced_http.rs`). With the library's own proxy settings in use, uploads are not paced.

## What it gave

Full `peak` on nine machines, each pair run back to back. The paced side of the last two pairs also had the other changes of that hour, among them 32 entries in flight.

| ack p99 / end to end p99, ms | in a burst | paced |
|---|---|---|
| first pair | 139 / 332 | 76 / 109 |
| second | 162 / 354 | 113 / 200 |
| third | 153 / 260 | 85 / 115 |

The median did not move, and at a third of the rate neither did p99 (60 ms). Other paced runs reached 239 ms, when the host took over three cores from one broker's machine.

**The price.** The peak of unsealed bytes rose from 2.8 GB to 4.1, which the leaders hold in memory and a repair must copy. The background threads took 0.05 cores more on each broker.
A new leader uploaded what it inherited in a burst, [until later](judging-by-harm.md#what-a-move-cost). The effect on one machine was not measured.

## The next causes

- **Eight entries in flight** cover 7 ms, and a commit there takes 10 to 20, so batches also waited in the intake: 15 to 75 ms at p99. With 32 it was 10 to 15. In two pairs ack p50 fell from 37 ms to
  35 and 34, and p99 from 100 to 88 and from 237 to 156, for 6 to 10% more CPU. Kept.
- **Congestion control** was a wrong guess. The machines use BBR; with CUBIC, p99 was 87 against 76, within the noise. Hardly a packet was retransmitted.
- **The network itself** is what remains. A probe that echoes 100 bytes between two brokers' machines takes 2 ms when they are idle. Under `peak` it takes 6 to 11 ms at p50 and 15 to 35 at p99, and an
  acknowledgement needs two such trips. Each machine's tunnel is one thread, which was 65 to 95% busy. Packets fill it, not bytes: a third of the bytes, with three quarters of the requests, took nearly as long.
  Clients decide how many requests there are, so we stopped there.
- **More generators' machines** made it worse: 133 ms with eighteen.

## Mistakes in measuring

- The machines' clocks were up to 50 ms apart, which for a while looked like a tail of 70 ms from end to end at a tenth of the load. With the clocks set it was 30. The first pair above was run before that was found.
- With five generators' machines, not six, paced runs gave 152 to 205 ms. It looked like a regression until the older build gave the same: the generators' tunnels were full.
- A control with no uploads at all would have shown what pacing leaves. It was run once and gave 223 ms, but one machine's disk then stalled for two minutes, so it shows nothing.
- A generator that started late took the other parts' records for an earlier run's, and refused to run. That is fixed.

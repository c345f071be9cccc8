# A window for downloads

**The problem.** A broker's GETs share its incoming link with produces and appends, and nothing bounded them but a window that narrowed once a GET had taken 5 s.
The independent tester of links gave three brokers links of 20 MB/s, producers of 6 MB/s and 200 replays, and let the links rank perfectly all that brokers *send*. Acknowledgements still waited for 8 to 42 s.
Regrouping did the same with 64 GETs at once: up to 4.8 s, on links of 30 MB/s.

A sender can bound what it has in flight, since it sees the acknowledgements. A receiver sees only that an answer has not come. That may be the link's queue, which must count, or the bucket's 50 ms to 2 s, which must not.

## What was built

`bucket/client/downlink.rs` has one window for all of a broker's GETs: replays, regrouping, compaction, erasure and checkpoints.

- Each connection has a receive buffer of 64 KiB, so a GET never has more on its way, however long it is.
- The window is what the link has lately been seen to deliver in 5 ms and a bare round trip, and at least two such GETs.
- A GET that waits stops counting when a later one is answered, or when nothing has arrived for 10 ms. An answered one lends its place for as long as it waited.
- The cold reader chooses a GET only once it has a turn, so a waiting consumer does not queue behind reading ahead. The broker's three clients take turns.

## The options

The tester's case has a deep queue of 250 ms, or a shallow one of 5 ms (228 KB). The figures are the worst second's ack p99 in one run, on a machine with two to eight times more work than processors.

| for each connection | the window | deep | shallow |
|---|---|---|---|
| unbounded | none | 8 to 42 s on both | |
| 256 KiB | 1 MiB, and what arrived in 20 ms | 2.7 s | 14.3 s |
| 256 KiB | 256 KiB, and 10 ms | 0.7 s | 7.4 s |
| 128 KiB | 128 KiB, and 10 ms | 0.1 s | 3.1 s |
| 64 KiB | 128 KiB, and 5 ms | 0.2 s | 4.7 s |
| 64 KiB | 64 KiB, and 10 ms of the best rate | | 6.4 s |
| 64 KiB | 64 KiB, and 5 ms of it | | 4.8 s |
| 64 KiB | 32 KiB, and 3 ms of it | | 0.3 s |
| **64 KiB** | **128 KiB, or 5 ms of it if that is more** | **0.1 s** | **0.1 s** |

In the last row the replays read 33 of the 36 MB/s that were spare. Beside regrouping, the worst second was 0.05 s.

**The wrong guess** was that a queue of 70 ms is harmless. Under BBR, replication's own window follows the bare round trip, so a standing queue cuts its rate. And a shallow queue that overflows at all lost a tenth to a third of the packets, for many seconds.
So the window must fit the smallest queue. It goes by the *best* recent rate so that it can still grow where round trips jitter.

These were only reasoned about:

| option | against |
|---|---|
| count a GET from its request to its end | The bucket's mean latency, 176 ms for the brief's, would divide the rate. |
| count it only from its first byte, or read only a few bodies at a time | A GET that fits the receive buffer arrives whole before it can be held back. Regrouping's are of about 100 KB. |
| count it until TCP acknowledges the request | That is delayed by up to 40 ms, and needs a look at a thousand sockets every millisecond. |
| keep an idle connection's receive window nearly shut, and open it for each turn | Linux cannot take an offered window back, and a sender stalls at one that is below a segment. |

## Telling the bucket's time from the link's

The module's tests have a model with an endless queue and a thousand readers. These are its MB/s and the p99 of its queue, for GETs of 200 KB.

| the bucket's first byte | a link of 20 MB/s | of 300 MB/s |
|---|---|---|
| 1 ms | 19; 9 ms | 300; 6 ms |
| about 30 ms | 14; 21 ms | 281; 8 ms |
| median 50 ms, p99 2 s | 16; 33 ms | 294; 9 ms |
| about 200 ms | 14; 94 ms | 215; 45 ms |
| always 2 s | 12; 870 ms | 66, and rising; 129 ms |

A GET first lent its place when it *ended*. GETs that share a link end together, so each burst earned a larger one, and the queue reached 1.4 to 2.7 s in the fourth row. Now it lends when it is answered, and only if the window has room.
A loan lasts at most twice the quickest wait. At once that, the fourth row fell to 67 MB/s on the fast link. At three times, its queue doubled.

## What it costs

- On loopback at 50 ms, `examples/replay.rs` read 327 and 732 MB/s, against 309 and 747 without the window. Its crowd read 142, 146 and 147, against 174, 155 and 155.
- A bucket that always takes seconds is asked for at most 200 more GETs in each second of silence, so replays start more slowly there. Their first answers still come in a burst, which the cold reader's own window of 16 MiB bounds.
- A store that gives one connection under about 20 MB/s, for another reason than distance, looks like a narrow link. It gets two answers at a time, unless they only trickle.
- Behind a proxy, or more than 5 ms from the bucket, the receive buffers are left to the kernel. Only the number of answers at once is bounded there.

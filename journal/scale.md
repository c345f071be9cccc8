# Scaling to floods, a thousand consumers and ten times the load

[the-fleet-and-larger-clusters.md](the-fleet-and-larger-clusters.md) has the results. The changes below were measured on one busy machine. What eight separate machines then showed is recorded here too.
[Pacing uploads](pacing-uploads.md) and [Catching up](catching-up.md) tell what was done about it.

## A turn that did not end

A connection may keep its thread for 300 µs. Then it woke itself and returned, which looked like giving way. But tokio runs up to 61 local tasks before it next asks which sockets
are ready, so the flooder went again, and nobody else was known to be waiting. The unit test passed, because its streams are in memory and wake their readers directly.

Now the connection yields until after the next look at the sockets. That bounds one connection, but a hundred would still take a hundred turns. So answers of over 256 partitions also
wait in one line for each thread, and one goes at each look. One broker with one client thread, under Metadata requests for 4,000 partitions:

| the others' ack p50 / p99, ms | no flood | 1 connection | 100 connections |
|---|---|---|---|
| before | 6.5 / 7.7 | 13 / 27 | 86 / 156 |
| after | 6.7 / 32 (noise) | 6.9 / 8.6 | 6.4 / 12 |

The flood itself is served nearly as fast as before. The first guess was to cache the answer. That was not built: a flood would only come faster, and the socket's copy would remain.

## Consumers cost by the fetch

1,200 groups keep over a thousand fetches at every broker. Answered every 6 ms, they came to 100,000 a second, twice the produces. The pace now stretches while more than 25,000 fetches a second are being held
(now in `kafka/fetcher/crowd.rs`). Forty consumers never get there, and a consumer of a quiet partition has usually waited out its pace before a record comes. One broker's share of `fleet`, two runs each:

| longest pace | fetches/s | cores | ack p50 | ack p99 | end to end p99 | generator's lag p99 |
|---|---|---|---|---|---|---|
| 6 ms | 95,000, 106,000 | 2.6, 2.8 | 8.1, 7.8 | 30, 18 | 51, 31 | 5.8, 4.1 |
| **18 ms** | 47,000, 48,000 | 2.4, 2.4 | 6.2, 6.1 | 14, 14 | 39, 38 | 0.3, 0.3 |
| 24 ms | 40,000, 39,000 | 2.2, 2.1 | 6.5, 6.1 | 16, 14 | 46, 44 | 2.8, 1.4 |

It trades the consumers' median (15 ms to 21) for the producers' tail, and part of that gain is the generator's own relief. 24 ms left nothing of the 50 for replication or a network.

## Large records

A flood of small records harms nobody, because its own client thread is its limit. A flood of 1 MB records fills the disk, and the others wait behind whatever it has outstanding. That was 8 MiB a
connection, and is now 2:

| | flood, 1 connection | the others' p99 | flood, 4 connections | the others' p99 |
|---|---|---|---|---|
| 8 MiB | 433 MB/s | 56 ms | 396 MB/s | 182 ms |
| **2 MiB** | 370 MB/s | 23 ms | 426 MB/s | 69 ms |

What is left with four connections is mostly the wait in the intake (p50 15 ms, against 7.5 for the commit). Taking partitions in turn there would remove it, and is not built.

## What was fine

- **Idle connections** take 3.8 KB each, over 15,000 of them. **Idle partitions** cost nothing that could be measured.
- **Producers** level off at 100,000 a shard. But every cut encodes them on the node's thread. With a cut each second, a full table took ack p99 from 4 ms to 9, and p99.9 from 9 to 19.
- **The balancer** needed no change. It moves at most 32 partitions, off one broker, every 7 s, so a large imbalance takes most of a minute.

## What a real network showed

- **Repair does not keep up.** On loopback, with tails of 2 MB, a lost broker's shards were whole in 4.8 s. Across machines, with tails of 70 to 410 MB, one new replica caught up only once the load had
  stopped, in both runs, although that shard took in only 14 MB/s in the second. Two guesses, neither tested: the copy is overtaken by a seal and starts again from the checkpoint; or it fills the
  receiver's link, which would also explain why that broker fell behind in a shard that it already had. Start here.
- **Uploads come in bursts.** 256 MiB go up as fast as the link allows, in the same queue as replication. With ranges of 8 MiB, ack p99 at a broker's full share of `peak` fell from over 100 ms to 56.
  At a tenth of `peak` it made no difference that the noise let us see. Small ranges cost PUTs and index, so the cure is to pace a large one.
- **`fleet` missed by far**, at 161 ms against `peak`'s 35. Brokers used 1.6 of 8 cores, and a commit took 10 to 15 ms with a disk of 1 to 2, so the wait is in the network or the host. Responses to
  fetches share the link with replication, and nothing puts replication first.

## At ten times Quillmark

That is 3 GB/s, 90 brokers, 40,000 partitions, 400,000 vans, 3,000 hubs and 12,000 groups. Ninety brokers and 40,000 partitions were run, nearly idle. The rest is arithmetic, with the likeliest limit first.

| limit | why | what would lift it |
|---|---|---|
| Requests for each record | A hub's 40 partitions lie on 9 brokers today, and would lie on 32. Its requests would be three times as many and a third as full. A group's 20 partitions go from 9 fetches to 18. | Placing a topic's partitions on few shards, not on all; or a longer linger. |
| The hottest partition | Under Zipf 0.8 it has 2.7% of all traffic, 81 MB/s, where a broker's share is 33. Its 10,000 vans are also more than the 8,192 producers that can move with it. | Nothing in a broker: the topic needs a better key. |
| A lost broker's load falls on its neighbours | Shards lie on closed sets of three brokers, so one survivor leads twice its share and also feeds the repair. At `peak` that filled its link. | Spreading each broker's shards over more partners, with more shards than brokers. |
| The catalog, which every broker holds | Its seals come ten times as fast, each with an extent for every partition, and one keeper archives, folds and deletes for all. | Folding in the shards' leaders, so that the catalog has only roots. |
| Groups stay on the founding shards | A cluster that grew from 10 shards has 1,200 groups on each of those. | Moving groups, as partitions move. |
| Announcements | Each broker tells every other, five times a second: 40,000 messages a second at 90, and 0.03 cores a broker. It would be a third of a core at 900. | Sending only changes, or through a few relays. |
| Balancing | One broker is relieved every 7 s, so thirty would take minutes. | Planning for several at once. |

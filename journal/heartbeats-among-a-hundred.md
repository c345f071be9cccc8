# Heartbeats among a hundred brokers

**Problem.** A hundred brokers did not start on one machine. Each sends heartbeats to all the others, and each heartbeat grew with the cluster in three ways.

| a heartbeat named | now |
|---|---|
| every broker that its sender hears, twice | runs of consecutive ids |
| the leader of every log | only the leaders that its receiver does not hear |
| its answer to every starting broker's question about the bucket | only the answer to its receiver |

All three wait for cluster version 7, so that an older broker is sent what it always was.
We found the third only in a profile, after a start had failed with the first two fixed.

Every new peer, every answer from the bucket and every new topic also set off a round of heartbeats. In a crowd, those now wait 2 ms for each peer beyond a dozen, and share a round.
News of a leader, a suspect, a segment of the archive or a restore still goes at once, and no timeout has changed.
The last two came later than this work. Had they waited with the answers, every seal among a hundred brokers would have waited up to 174 ms twice.

Then each heartbeat that arrived cost a turn of the node, which went through every peer four times. In a crowd, a turn that brings only heartbeats without news now ends early.

Gossip, or heartbeats through the catalog's leader, would send fewer messages. They were not built: both find a failure later, and the second needs the catalog (I3).

## What it came to

These are single runs on 28 cores of a shared machine. Each figure is the thousandths of a core that one idle broker takes.

| | among 9 | among 100 |
|---|---|---|
| with the smaller and fewer heartbeats | 59 | 100, 98 |
| and turns that end early | 56 | 105, 94 |

So an idle broker among 100 costs 1.7 to 1.9 times what it does among 9. The busiest one takes twice the mean.
The early end is lost in the noise here. In the profile, the node's share of its thread fell from 42% to 35%. Most of the rest is the sockets and the decoding of 250 heartbeats a second.

The hundred started in 3 to 5 s. They carried a twentieth of `peak` from 30 producers, with every record checked. That took 26 cores, and the ack p99 was 95 ms.
So a small load that touches all of a hundred shards is still dear.

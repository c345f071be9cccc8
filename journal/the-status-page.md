# The status page

**Problem.** Nothing on the page could be clicked. It showed six topics of 200 and nothing of the bucket, and an outage filled it with one
sentence for each shard. An operator with 4,000 partitions and 1,200 groups needs to get from "something is slow" to a partition and the member that reads it.

## Where a search runs
Only the last of these was built.

1. **In the browser.** It would need every group's offsets each second: 24,000 of them for the parcel carrier, and millions at the limits.
2. **At the shards,** a request for each keystroke. That puts a stranger's pace on the threads that acknowledge.
3. **In one survey** that the answering broker takes of all brokers, about once a second and only while somebody looks. Every list is a filter, a sort and
   100 rows at most of that. Its lock is held while answering, so all lookers together take one of the admin port's two threads, and probes keep the other.

The survey also gives rates for each topic and partition, as the difference from the one before, so a list can be sorted by them.
Only a group's members are asked for by name, with the DescribeGroups that a Kafka tool would send.

One broker with one shard, on a busy machine:

| | 200,000 partitions and 19,000 groups |
|---|---|
| a shard's turn at 1,024 partitions' ends | median 77 µs, worst 355 µs of 4,900 |
| a shard's turn at handing over its groups, while they were a map that it had to copy | median 1.5 ms, worst 2.3 ms of 25 |
| a search of all partitions, with a new survey | 160 to 260 ms, on the admin port's thread |
| `/metrics` | 70 to 190 ms, likewise |

Before, a shard walked the whole catalog for its ends in one turn. Asking by ListOffsets' path would have been bounded too, but it waits for a quorum, so the page would
stall just when a leader is cut off.

## Saying a trouble once
Troubles cross between brokers as sentences. Giving each a kind would change the heartbeat's format, and would miss every trouble that is added later. So
`status/summary.rs` compares sentences with the broker, the shard and percentages taken out. Any other number keeps two apart, because "start broker 3" must never be said of a shard that needs broker 4.
"Each of shards 1 and 4 has…" lets the sentence stay in the singular, with no grammar to repair. `troubles` is unchanged for scripts.

With two of five brokers and the bucket down, 11 sentences became 7 at the first try, and then 4. The rest were each replica's echo of "no leader", and advice that differed only in who has the best copy, which
`weir revive --dry-run` says anyway.

## The bucket's size
Listing the bucket would take hours at 2.3 PB. The catalog knows every extent's size as batches, but a folded root does not say what its records take compressed, and adding that changes a format. So the size is the
batches times the ratio of the unfolded ranges, and the page says "about". Once it said 47.6 MB where the directory had 51.1, with checkpoints, index and archive.

## No framework
There is no build step. Each view builds plain elements, and a dozen lines copy the differences into the document. Replacing it every second, as before, would have lost the
focus in a filter, any selection, and a click that straddles the redraw. All state is in the address.

## What looking found
- A shard with no leader went on showing its last rate, 557 kB/s, and crossed out its surviving replica with the dead ones.
- A group showed a lag of 0 for a partition with no leader, since the sealed end stood in. It now says "at least". Groups on such a shard vanished without a word.
- The bucket's plots read 0 B/s four seconds in five, because uploads come in bursts. They now average 10 s.
- Four members with one client id on one host could not be told apart.
- The list of troubles pushed every other view half a screen down.

## Beside Redpanda Console
This is from its documented features; it was not run. Console browses records, and edits topics, offsets and ACLs. This page does neither. Its login needs only Describe on the cluster,
and its password crosses plain HTTP, so those are left to the command line. In return it needs no second service, and says what is wrong and what to do.

## Its addresses and limits

The box at the top says in words what is wrong, and says once what many shards share. `/v1/status` has those sentences as `summary`, and each by itself as `troubles`.

| address | shows |
|---|---|
| `/#/` | throughput, the time to acknowledge, brokers, shards and the bucket |
| `/#/topics`, `/#/groups` | all of them, to filter and sort |
| `/#/topic/scans` | its rates, partitions, readers and settings |
| `/#/topic/scans/3` | a partition's offsets and replicas, and each group's place in it |
| `/#/group/billing` | its lag, its members, and who reads which partition |
| `/#/broker/2` | its requests, connections and disk, and what it has turned away |
| `/#/shard/4` | its log, and its busiest partitions |
| `/#/bucket` | its size, compression, requests, latency and errors |

Press `/` to search. Every word, up to eight, must be in the name, so `scans /17` finds partition 17 of the topics with "scans" in theirs. The address
holds the filter, the order and the page of each table, so a bookmark brings back what you saw.

- The plots begin when you open the page, and go back five minutes at most.
- The page changes nothing and shows no record, since its login need not be allowed to read any. `weir consume` shows records.
- The bucket's size is an estimate. It is the size of the sealed batches times the newest ranges' compression, without the index, checkpoints and orphans.
- Lag counts the partitions for which the group has committed, as `weir_group_lag` does. [`weir group describe`](../docs/commands.md#lag) adds those that a member holds without a commit. While a leader is missing, the page says "at least".

`/v1/transactions/in-doubt` reads every shard's last checkpoint from the bucket. `/v1/transactions/unsealed` gives the same from one broker's replicas, which also know what is not yet sealed. `weir revive` asks every broker for it.

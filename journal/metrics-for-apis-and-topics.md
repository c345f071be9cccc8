# Metrics for each API, topic and connection

**Problem.** There were no metrics for an API, a topic, connections, logins or denials. Produced bytes counted log entries and fetched bytes counted batches, so
the two could not be compared. A broker takes tens of thousands of requests a second, and none of this may slow them.

## Where to count
Only the last was built.

| option | why not |
|---|---|
| A metrics library's labelled counters | Each use hashes its labels, and all threads write the same cache lines. |
| The ledger's count of each partition's bytes, which is there already | It has no fetches, and starts again with each leader, so what falls between two scrapes is lost. |
| Atomics that one thread writes, in a fixed table | Topics that collide need probing, and a deleted one needs its place freed while it is read. |
| **Plain numbers behind each thread's own lock** | |

The lock is never contended but for the moment in which a reader swaps the numbers for empty ones. All sums, names and bounds are then the reader's work.
A topic's place is the low ten bits of its id, and one that is displaced goes to a map. Requests are timed by the clock reading that their connection's turn takes anyway, so a
time is off by the length of a turn at most, usually far under its 300 µs.

Both directions are now counted in this one place, as whole batches. A test produces and reads back, and wants the two equal to the byte.

## Details that could have gone wrong
- **Denials.** The same check served "may I read this?" and "which topics can I list?". Counted there, one Metadata request from a van would have been 199 denials. They are now two functions.
- **Failed logins.** A load balancer's check connects and hangs up. That is the reason `socket`, which no alert looks at.
- **Uploads** are spread over seconds on purpose, so their duration says nothing of the bucket. They are timed from their last byte.
- **Upgrades.** Brokers read each other's figures for lag. The old fields are kept and the new have defaults. With one new broker among two old ones, all three gave the exact lag.
- **The dashboard's test** wants a number from every query, and not merely a success: a misspelt metric is a valid query.

## What it costs
Three brokers on one machine of 32 cores, with `weir bench fleet --scale 0.1 --set producers.vans.count=2000`: 4,000 partitions, 1,200 groups, 98,000 produces and 140,000 fetches a second, measured for 12 s.
The old build (7a27d493) ran unwatched. The new one (7f918516) was asked each second for the page's overview, a search of all partitions, two more lists and every broker's `/metrics`.
The runs alternated, and are sorted here by how long the machine's processors waited for their host.

| build | waited, s | ack p99, ms | p99.9, ms | CPU for a produce, µs |
|---|---|---|---|---|
| old | 4 | 9.9 | 13 | 97.2 |
| old | 9 | 11.8 | 17 | 98.9 |
| new | 12 | 12.2 | 16 | 98.5 |
| new | 32 | 14.2 | 63 | 97.8 |
| new | 54 | 16.8 | 24 | 97.9 |
| old | 64 | 18.5 | 26 | 94.6 |

The median CPU, which is that of all threads, rose by 0.7%, within the old build's range. The producers' threads took 2% more and the consumers' 3%. All the looking took 4% of one core, over the three brokers.

The new build's median p99 is a fifth higher. But p99 follows the host's wait in order through all six runs, so this cannot show a cost of a millisecond, nor rule one out. The run with a p99.9 of 63 ms
had an acknowledgement of 700 ms, where the others' slowest were 61 to 158. Its cause is not known.

Under that load the overview took 20 ms, a search 5 ms and `/metrics` 6 ms.

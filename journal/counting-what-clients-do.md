# Counting what clients do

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

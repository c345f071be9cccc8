# Measuring latency and lag without slowing the broker

**Problem.** At peak a cluster takes more than a million batches a second, and each broker's pass through one thread that
may not read a clock. The operator still needs latency by stage, and the lag of 1,200 groups.

## Latency is taken for an entry
A histogram shared between threads and fed by every request was ruled out by reasoning, not measured. The node already
has `now` at each turn, and the intake already knew when its oldest batch came. So an entry adds to three plain arrays
when it commits, weighted by its batches, and nothing is atomic. The price is that every batch is given the oldest one's
wait, and that time in sockets is unseen. In one run at 9 MB/s on an overloaded machine the page showed a median of
5.6 ms, while the load generator, starved as well, saw about 14 ms. The page therefore says "inside the broker".

The figures are plain numbers by the time they are wanted, so a metrics registry would only have copied them. The text
format takes fifty lines, and `promtool check metrics` reads the result in a test, with a hostile group name in it.

## Lag needs every broker
A group's offsets are on its shard, and its partitions' ends on all the others. Only the last of these was built:
1. Export both, and subtract in PromQL: a series for every group and partition, 24,000 at Quillmark.
2. Use the catalog's sealed ends: free, but up to a minute old, so a lag of under a minute would read as none. It is now the fallback.
3. Put the ends in the brokers' announcements: work on the node's thread five times a second, whether anyone looks or not.
4. Ask the other brokers' admin ports at a scrape. The page needs that anyway, to show the cluster from any one broker.

Nine brokers, 4,000 partitions and 1,200 groups, in a debug build on a machine with a load of 85 on 32 cores:

| | median | |
|---|---|---|
| the node's thread, for one sample | 88 µs | p90 144 µs and at worst 11.5 ms, of 198 |
| `/metrics` | 26 ms | 411 series, 23 kB |
| the page's overview | 48 ms | 41 kB |

The cost of the meters on `peak` was not measured: that machine's noise was far larger.

## Time until full
The obvious way is the slope of the log's use. But a healthy log is a sawtooth, so the slope says "never" or "soon" by turns.
What an operator wants is how long they would have *if sealing stopped*, and unsealed bytes over their age is the rate for that, with
no history kept. Under load, a shard with 4 s of records unsealed said 29 s. Later, with the bucket down and 24 s unsealed, it said 8 s.

## What looking found
- With the bucket down, the page's plain words were 400 characters of URL and XML for each shard. They are now the status and S3's message.
- The log said "no longer so: cannot seal" when the trouble had become "cannot seal, and its log is 74% full". A trouble now ends only when its subject has none.
- The first version counted the hole of 2³² after a restore as lag. Writing the runbook brought that to mind.
- The guide's upgrade looped over `weir status`, and printed connection errors at every step. Hence `weir status --wait`.
- Working out the sizes showed that the default 64 GB lasts 3½ minutes without the bucket at peak. The example configuration has 400 GB.

## What the figures count

**Bytes** are those of whole batches, as clients send and receive them. So a topic that one group reads has fetched as much as was produced.

**Times** are inside the broker, without the network or the client's queue.

- `weir_ack_seconds` runs from a request's arrival in the socket, and leaves out a quota's hold. Requests that are read together count from the newest. Its parts count each batch with the wait of the oldest in its entry, so they read a little high.
- `weir_request_seconds` includes the wait that a Fetch, JoinGroup or SyncGroup is meant to have.
- Weir spreads an upload over seconds on purpose, so `weir_bucket_request_seconds` times it from its last byte.
- The highest bucket of every histogram is 5 s, so no quantile reads higher.

**Failed logins** with the reason `socket` are connections that hung up first, as a load balancer's checks do. **Denials** count what a user asked for by name, and not
what a list left out.

**Labels are bounded.** None names a partition, or a topic that does not exist.

| label | on one broker |
|---|---|
| `topic` | The first 1,000 that it serves, or for sizes the 1,000 largest. The rest are summed as `(other)`. A deleted topic makes room. |
| `group` | The 1,000 furthest behind, of those that it coordinates. |
| `user`, `client_id` | The 100 busiest of each. Where nobody logs in, a client id stands for the user. A client id is forgotten after a minute without a connection. |
| `api`, `error`, `reason` | Fixed lists. |

Only the catalog's leader reports `weir_bucket_stored_bytes` and `weir_topic_sealed_bytes`.

*Held by quotas*, in `weir top`, is the time for which brokers have held a user's requests. A client that waits by itself when it is *told to wait* is seldom held. While acknowledgements are slow, the broker logs the cause every 30 s as "producers are slowed".

A broker also logs each trouble once when it begins and once when it
ends. Otherwise it logs only its start, its stop, and each vote, change of role or membership, and snapshot, with its reason.
Repeated messages about damage are thinned out, and messages are dropped while nobody reads them. `WEIR_LOG=debug` says more. To explain an election, merge the brokers' lines for that log:

```text
broker 1  asks for pre-votes: its leader, broker 0, has gone silent   log=shard-2.0 term=4
broker 1  campaigns: a majority granted its pre-vote                  log=shard-2.0 term=5
broker 2  votes for broker 1                                          log=shard-2.0 term=5
broker 1  is elected, with a log through entry 8122                   log=shard-2.0 term=5
broker 0  steps down: broker 1 has a higher term                      log=shard-2.0 term=5
```

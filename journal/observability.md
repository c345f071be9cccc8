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

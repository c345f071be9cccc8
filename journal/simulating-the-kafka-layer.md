# Running the Kafka layer in the simulator

## The problem

The simulator's clients asked the node directly. So the Kafka layer met faults only in tests on real processes, which take
seconds each and cannot be repeated exactly. That layer had come to remember things: fetch sessions, gaps, deletions and
the dates of requests. A connection and its client had 52 fields between them.

## The options

| option | verdict |
|---|---|
| Rewrite every simulated client to send frames | Not built. Every seed would draw another run, and the recorded regressions would lose their cases. The direct clients also ask things that no frame can, such as a follower that no leader would name. |
| Add clients that send frames, in plans of their own | Built. They share the oracle with the direct clients, so each kind checks what the other wrote. |

The port has dice of its own, so a plan without these clients runs exactly as before.

Two things in the layer were not repeatable. Its random choices now come from the backend, but for the nonces and salts of logins.
A connection's turn is timed by the processor, and must stay so, since a paused clock would never end a turn. Its length became
part of the layer's configuration, and the simulator makes it endless.

## What the first runs found

- With the fetch path of version 4, about half of the first 60 seeds got "no error, no records" below a partition's end.
  With the loop that replaced it, none of 250 did.
- Seed 29: a broker whose clock was a year behind served a produce 80 ms after it started, before its view had any other clock in it.
  It answered INVALID_TIMESTAMP, which no client retries. It now answers NOT_LEADER_OR_FOLLOWER in that state.
  Refusing every batch in that state would have been simpler, but would stop a last survivor at version 4 for good.
- Seed 70000472 with `--reshaping`: just after a revival of the catalog, OffsetFetch left out a topic that the shards had yet to give back.
  A coordinator refuses such reads while its catalog is older than its log, but it judged that by version, and a revival skips versions.
  It now also asks whether the catalog has lost a change that its log has. Two seeds of `--survivors --wild undelete` had the same cause.

The other failures were the new clients' own: they took the empty batch that leads out of a hole for a batch that nobody had sent.

## The split

`ConnectionMachine` has the queue, the limits and the decision to move or close. `Dating` has all the evidence of when a request came.
`ClientProfile` keeps the library's name private, so that a quirk must name the behaviour that it guards against.

The budgets and the admission of heavy producers are shared between connections and use wakers, so they stayed with the driver.

## Not covered

The simulated clients produce, fetch with sessions, list offsets, find coordinators, and commit and fetch offsets. They do not log in,
join groups or send admin requests by frames, and no request moves between threads.

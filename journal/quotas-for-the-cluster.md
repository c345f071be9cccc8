# Counting Kafka's quotas for the whole cluster

**Problem.** Kafka counts a quota at each broker. Weir gathers and spreads its leaders by load, so a team's rate would then swing threefold with nobody touching it.

## Options

Only the last was built.

- *The rate divided by the number of brokers, or by the shards that each leads.* A producer of one hot partition would get a ninth of its quota.
- *Leases from one broker.* That needs a leader, a failover and a guess at each broker's demand, and a produce would wait for another broker.
- **Every broker keeps the whole balance.** Each pays the quota out at its full rate, and charges it with its own use and with the others' reports. Nobody divides anything.
  A late report only makes a debt that is paid afterwards. A lost one lets the user have a tenth of a second's use more. A broker that is cut off gives the whole rate by itself.

A report names a quota only once 2% of a second's rate has been used, so thousands of small clients under one default cost the links little.

## Holding a request before, and not after

Kafka answers at once, and then stops reading the connection. A client that reconnects escapes that. Here a request waits, on its arrival, until all that was charged before it is paid.
So the connection keeps no state, and requests pass in order of arrival. The wait is a place in the balance and not a time, so raising or removing a quota ends it at once.

A fetch's size is known only afterwards, so a response takes at most a tenth of a second's rate.

## Measured

Three brokers and three shards, on a busy machine, with a quota of 1 MB/s. Each client wrote and then read 42 MB. The rate is from the brokers' counts, between the first byte and the last.

| client | wrote, MB/s | read, MB/s |
|---|---|---|
| Java | 1.005 | 1.018 |
| librdkafka | 1.028 | 1.018 |
| franz-go | 1.027 | 1.026 |

Under a paused clock, clients that wait, that ignore `throttle_time_ms` and that reconnect for each request are all within 3%, at one broker or at three (`kafka/tests/protocol/quotas.rs`).
`request_percentage` was not measured. It counts the client threads' time, and not the shards'.

## Who uses what

`/metrics` needs no login, and logins take care not to show which users exist. So a secured cluster has the users' series at `/metrics/users`.
A slowdown is a note and no trouble. As a trouble, one team's backfill would stop a rolling restart.

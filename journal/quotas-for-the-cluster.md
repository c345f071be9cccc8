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

## The waits in full

A quota refuses no produce and no fetch, and holds neither until a client with its default timeouts gives up.

A produce waits for 15 s at most, or for half of its timeout. Requests that are in flight together on a connection share that time. They then go ahead, and their client is told to wait afterwards, for a minute at most.
A small produce waits less, in proportion to its size, so a light producer hardly feels the heavy ones that share its quota.
A produce whose client hangs up while it waits is neither stored nor charged, unless it has `acks=0`. Lowering a quota does not lengthen the wait for what was already sent.

So `producer_byte_rate` holds exactly while its producers together have less than about 15 s of the rate in flight. Beyond that, each connection still gets through what it has in flight every 15 s, up to five requests or 5 MB, whichever is more.
Clients that obey `throttle_time_ms` get a third as much. To hold many producers to a low rate, lower their batch size or their number of requests in flight. Nothing is charged while 30 s are owed already.

The time for which a write is held counts against its transaction's timeout. Give transactional producers a quota that they share with no flood, and a `transaction.timeout.ms` that allows for these waits.

A fetch waits for 1 s at most, and is then answered with no records, as in Kafka. The next fetch on its connection keeps its place in the line, and so does kafka-go's, which comes on a new connection. The time for which a fetch is held counts as part of its `fetch.max.wait.ms`.
A heartbeat that is queued behind a fetch ends its hold, and this quota tells a consumer to wait for 1 s at most. Both are short because sarama sends no heartbeat meanwhile.

`request_percentage` holds a request for a second at most, as in Kafka.

`controller_mutation_rate` holds a request until earlier ones are paid for, and then lets all its topics through. A second before its timeout it is refused with THROTTLING_QUOTA_EXCEEDED.
A request to create topics or partitions in a version from before KIP-599, such as librdkafka's, is never refused. It goes ahead at that time instead.
A deletion is refused in every version.
While that quota is in debt, no topic is created on first use, and the client asks again.

**`throttle_time_ms` is set** in the responses to Produce, Fetch, CreateTopics, CreatePartitions and DeleteTopics. Other requests are delayed without it.

| quota | what it limits in each second |
|---|---|
| `producer_byte_rate` | The bytes of Produce requests. |
| `consumer_byte_rate` | The bytes of records that are fetched, from the log or the bucket. |
| `request_percentage` | The time of the threads that serve clients. 100 is one thread. |
| `controller_mutation_rate` | The partitions that are created or deleted. |

A quota is for a user, a client id or a pair of them, and either part may be the default. The most specific one applies, in Kafka's order:
the user's own quotas come first, then the default user's, and then those for client ids alone. A default gives that rate to each user or client id. A client that has not logged in is the user `ANONYMOUS`.

A quota takes effect at once, and survives a restore. For fair shares on a secured cluster, a client that has not logged in counts as `ANONYMOUS/` and its id.

## Across a cut link

Two brokers that did not hear each other each gave the whole rate, and up to 1.7 times the quota was seen.
One cure is to charge a silent peer at its last rate. It was not built, because a silent peer is usually dead. Its clients then move, and would be charged twice just after a failover.
From cluster version 7 a report goes through a third broker that reaches both, as other messages do. That is exact, and costs nothing while the links are whole.
It does not help a broker that reaches nobody, but that one can store no write. `test_what_is_used_at_one_end_of_a_cut_link_is_owed_at_the_other` shows it.

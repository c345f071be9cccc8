# librdkafka, and a group's coordinator that has left

**The problem.** Under faults, librdkafka's copier sometimes stopped for good inside `send_offsets_to_transaction`.

**The cause.** A producer caches its group's coordinator. When Metadata leaves that broker out, librdkafka retires it, and keeps it in the cache.
The next call waits for it to come up, and never looks at its timeout. It asks for the coordinator again only when one of its connections opens or closes, and at least a second after it began or last asked.

It takes no race. Commit once, kill the group's coordinator, wait until it leaves Metadata, and send offsets with a timeout of 4 s. With librdkafka 2.16:

| broker | the call |
|---|---|
| Kafka 4.4 | had not returned after 40 s |
| Weir, before | had not returned after 120 s, with no timeout given |
| Weir, now | succeeds after one hang-up |

## Options

Only the second and the last were built.

| option | verdict |
|---|---|
| List the dead broker for longer. | The producer may be idle for any time, and calls that ask every listed broker fail meanwhile. |
| Hang up if no EndTxn follows an AddOffsetsToTxn within 3 s. | Chosen. That request is the last that the stuck producer sends. A producer that is only slow pays one reconnection. |
| Hang up on every idle connection of librdkafka's, again and again. | It would wake them all. But a reconnected producer says nothing that marks it, so every healthy client would pay. |
| The application exits if the call outlasts its transaction. | Chosen too, for what is left. The fault test's copier does so, and its checks are unchanged. |

## What is left

The one hang-up is lost if the transaction's coordinator fails just then. It is in vain if the lookup that follows still names the old broker.
The producer then has only connections that look idle. A test pauses the brokers at that moment, and is expected to fail.

## A second cause of the same timeout

The copier made a transaction of each record, while 30 records a second kept coming. With a load average of 500 on 32 cores, three runs of three timed out.
Their brokers were starved too, and held dozens of elections. It now takes up to 50 records, as the Java copier does, and drops them at a rebalance.
Eleven runs of eleven then passed, with a load average of 400 or more, and the watchdog never fired.

KafkaJS's copier timed out once under that load. Its copies were an exact prefix of each partition. With no fault in force, the brokers held an election every few seconds,
and it exits whenever it has to join again. All links went silent together, which points at the relays, a thread of the test's own process. That is not cured.

## A second reader

The argument holds. The stuck producer sends no request that a broker could answer, and only a connection that opens or closes wakes it. The broker that saw its AddOffsetsToTxn is gone.
The next coordinator knows the transaction, but not which idle connection, at which broker, is that producer's. So it could only hang up on all of librdkafka's, and kcat exits at that.

# Transactions at the wire

`transaction/lib.rs` has the protocol, and [another entry](transactions.md) the choices in the core. This one has the model, the Kafka layer and the checks.

## The model

`crates/testing/models/src/transactions` has one id, two participants, zombies, timeouts and moves. Any request or marker may arrive at any time, and again.
KIP-890's protocol holds in 7.5 million states, with two of everything. The classic one has more states, and was checked in parts of up to 8.4 million.
Each of ten rules has a counterexample without it. Three were not in the first design.

| rule | what goes wrong without it |
|---|---|
| A leader drops an enlistment's answer if the partition has been away meanwhile. | It misses the marker, and opens a part that nothing ends. |
| The coordinator confirms that it leads, even for an answer that logs nothing. | The same, by a deposed coordinator. |
| An EndTxn of the last epoch is a repeat only if an EndTxn raised that epoch. | A zombie's abort is answered with the new producer's epoch. |

A late EndTxn tears a classic transaction in the model, whatever the broker does. That is Kafka's KAFKA-17754.
`stable_offsets.rs` adds a rebalance. It shows that OffsetFetch must ask what is pending before it reads.

## Choices in the Kafka layer

- **The switch is part of `Listener`,** because ApiVersions is answered before the login, which has nothing else. With it off, a broker advertises just what it did before.
- **A producer's small requests stay on its own thread.** By the old rule they would have queued at the one thread for admin requests.
- **A refused offset gets TRANSACTION_ABORTABLE, or ILLEGAL_GENERATION before that code.** The plain commit's POLICY_VIOLATION would end a Java producer for good.
- **`weir transaction abort` is an InitProducerId,** with the epoch that it has just described. It needs no request of Weir's own, and works on Kafka. WriteTxnMarkers is not served, since one marker alone tears a transaction.
- **Records from the bucket are cut and given their aborts once, after they are gathered.** A fetch with no transactional batch makes no look-up.
- **`weir consume` reads committed records by default.** Nothing changes for a topic without transactions.

## What the checks found

The tests of clients and single requests ran on Kafka 4.4 first, and then passed on Weir unchanged. The simulator found three bugs in its first 200 seeds.

| bug | cure |
|---|---|
| After a restore, no committed read of the bucket succeeded. The shard's sealed end was a hole's end, which no history reaches. | Searches by time had the rule already. Both now share it. |
| An aborted record was read. A fetch's second round raised the stable offset past it, and named no abort. | Cut at the stable offset of the very answer that named the aborts. |
| An aborted record was read from the tail of a partition's earlier stay. | Such records are read from the bucket. |

Eleven bugs are planted. The simulator catches ten within 80 seeds. A part that opens after its marker is healed by the next inquiry, so only the gate's own test sees that one.
At first it also missed offsets that were never unstable, since markers are too quick to race. The oracle now takes a stable offset that lacks a pending one as proof of an abort.

librdkafka's copier then stalled in 4 of 6 runs with faults, on a busy machine. Its log showed two causes, both inside `send_offsets_to_transaction`.

| runs | cause | cure |
|---|---|---|
| 3 | It asks three times for the group's coordinator, within half a second, and then waits until a connection opens or closes. A broker that is cut off knows no leader for longer than that. | The broker hangs up instead of giving the third such answer. Then 6 of 6 runs passed. |
| 1 | The coordinator that it has cached leaves Metadata, and it waits for that broker's thread, which it has ended. These are librdkafka's issues 5511 and 5456. | [Another hang-up, and a watchdog](librdkafka-and-a-coordinator-that-left.md). |

Wrong guesses:

- KafkaJS's copier lost 3 to 14 records in each of three runs with faults. They had reached no partition, even uncommitted: this is [its known flaw](bugs/what-kafkajs-drops.md) with a `send` to several brokers. It now sends to one partition in a call, and a transaction makes several calls.
- Connect's file source stopped at 420 of 500 lines with `batch.size=20`, with no fault and no open transaction. It stops at 420 on Kafka 4.4 too: what a full batch leaves in its buffer waits until the file grows.
  The default size avoids that, but makes one transaction of 500 lines, which few faults hit. So the test keeps 20, with lines as long as that buffer.

## What is missing

`producers.transactions` stays off until the first four are done.

1. [The core's gaps](transactions.md#what-is-missing).
2. [What is left](librdkafka-and-a-coordinator-that-left.md#what-is-left) of librdkafka's second stall.
3. A check of the promises by somebody who has not seen the code. docs/promises.md and tests/PROMISES.md say nothing of transactions yet.
4. The speed beside Kafka on a quiet machine, and the cost to producers that use no transactions. `weir bench transactions` is a closed loop, and speaks only KIP-890.
5. To turn it on, delete `Listener::has_transactions`. Four tests expect the refusal: see `"transact"` in `tests/clients`, and `admin.rs` and `transactions.rs` among the Kafka layer's. The tour in `versions.rs` must then visit the new requests.
6. The simulator has no member of a group that commits in a transaction, no upgrade beside transactions, and no deleted topic in one. Stock clients cover the first.
7. The chaos run's transactions commit no offsets, and are not read again after its disasters. Its scenarios have none.
8. A slow committed reader gets no read-ahead for transactional batches that must be read back from the log, since the copy lacks their aborts.
9. kafka-python, aiokafka and kafka-go are untested, and so is an ACL that is revoked in the middle of a transaction.
10. TxnOffsetCommit v6, ListTransactions v2 and InitProducerId v6 are not served. The status page and the alerts show nothing of transactions.

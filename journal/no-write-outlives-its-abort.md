# No write outlives its transaction's abort

**The problem.** A classic producer keeps its epoch, so a write that it gave up before an abort has the bytes of a present one.
[A leader's memory of markers](bugs/a-write-that-was-given-up-before-an-abort.md) kept some out. Five cases were left, and the review of the known losses showed each with a test:

| case | why the guard missed it |
|---|---|
| librdkafka | To refuse its write [can hang its next abort](bugs/a-second-abort-that-hung.md), so it was spared. |
| KafkaJS | It was spared too, and its own batch was then stored beside the late one. |
| an election, a move, or 15 minutes | Only the leader that saw the marker knew of it. |
| [an undeletion](bugs/a-late-copy-after-an-undeletion.md) | The partition no longer knew the next number, and took 0. |
| kafka-python after a timeout | Error 47 made it take a new epoch, and its commit then succeeded with nothing. |

A sixth turned up in the work: KafkaJS's late *offsets* were committed with its next transaction.

## Who remembers the abort

| option | verdict |
|---|---|
| The producer's row in the partition. | This was the plan. But a write that was given up has often never reached the partition. There is then no row, no part and no marker in its log. A group has no rows at all. Not built. |
| Every replica notes the markers. | A marker for a partition without records is not in the log, and a move takes no notes along. Not built. |
| Every new leader doubts every old connection. | It was tried earlier, and used up sarama's last retry in every failover. |
| The coordinator logs the time of day, and tells the abort's age. | A new connection would never be refused. But a clock that jumps would let a late write in. Not built. |
| **The coordinator logs the abort's number, and names it in each enlistment.** | Chosen. |

A leader already asks the coordinator before a transaction's first write to any participant. So the answer reaches every leader that could store a late write, at no further round trip, and no row changes.
The leader still keeps a time, which is when it first heard that number. To forget it costs a retry, and lets nothing in.

**Cost.** A producer that has aborted in its present epoch pays one retry on each connection after a change of leader. One that has not pays nothing.
The fear was that this would end sarama. It aborted every twentieth transaction through nine clean restarts, on this build and on version 6's, and was never ended. That was one run of each.

## librdkafka

Its abort is done, and answered with error 49. It then raises its epoch inside `abort_transaction`, so it is never in an epoch that has an abort, and is never refused.
Thirty aborts each, on three brokers of a debug build with the client's defaults, a third of them without a flush:

| release | aborts that succeeded | median | slowest | errors reported |
|---|---|---|---|---|
| 2.0.2 | 30 | 6 ms | 11 ms | none |
| 2.16.0 | 30 | 7 ms | 20 ms | none |

By its source, a release before 2.0 would fail the abort at 49, so it is not told that. No wheel of one was to be had for this Python, so that was not run.
It now gets the one refusal that other clients get, and so does a binding under an unknown name. That can hang an unflushed abort, which is better than to commit aborted records.

**Cost.** The abort returns only once the markers are written and the new epoch is logged. So it now waits for a partition without a leader, or for a full log, where the next transaction did before.

## KafkaJS

To refuse its records once would show nothing, since a second attempt can wait behind the first on one connection. To hang up would, but at any retry it [can drop records](bugs/what-kafkajs-drops.md).
So its numbers are checked strictly in a transaction. It gives the late batch's numbers to its next one, and whichever comes second gets error 45. It never repeats its offsets unasked, so those get the one refusal.

**Cost.** After a send that failed although it was stored, every later send to that partition gets 45, until the application makes a new producer.
To let it write over aborted numbers was considered. But if the aborted batch was acknowledged, its late copy would then be stored, and the producer's next batch would continue it.

The independent tester of producers found that one lost answer was enough for that cost, for ten minutes after any election. The batch was [in doubt](bugs/kafkajs-reuses-acknowledged-numbers.md), so its retry got 46,
and all of the next 2,500 transactions got 45. The doubt is about an earlier send that waits at another leader, and a commit shows that there is none.
So a transaction's batch is now in doubt only if the one before it is under an earlier leader or in doubt, and was not committed. To drop the doubt altogether would lose a batch that is like one which overtook another.
`test_a_transaction_of_kafkajs_survives_a_lost_answer_at_a_new_leader`

## After an undeletion

A transaction's batch may not go below numbers that the row has seen in that epoch. The first design said so for every client.
But by its source librdkafka begins at 0 in a topic that it took for gone, and error 45 would end it. So for clients that pipeline, the rule holds only while one of the row's last five batches is aborted.
Their older copies come on connections from before the abort, which the gate refuses.

## kafka-python

In a transaction it gets 48 in place of 47. By its source it treats 45 just like 47, so it gets 48 for that too.

Release 3.0.13's commit then failed with INVALID_TXN_STATE. Releases 2.2.15 and 2.3.0 are not known by their greeting and still get 47, at which their commits fail too.

## In the simulator

Its classic producers now strand a write on an old connection now and then. Two of the first 24 seeds had that write committed. The fault was the simulator's own:
its Kafka port dated a connection by the true time, while the process's clock raced, so the connection seemed younger than the abort. A broker has one clock for both, and so has the simulator now.

## What it meets

| feature | what happens |
|---|---|
| a move, an election | The new leader learns of the abort from its first enlistment. |
| a seal, a slow bucket | Nothing waits for either. |
| a restore, a revival | A coordinator that loses its log's end fences every producer, so no abort is forgotten within an epoch. |
| a quota | A write that the broker has held is refused by the rule for held writes, as before. |
| an upgrade | A coordinator names no abort from version 6. For those the leaders' memory of markers goes on. |

**What is left.** The gate dates a connection by when the broker accepted it. A proxy that opens its own connection late could hide a write's age, if the client writes without awaiting any answer first. Those that the gate guards wait for ApiVersions, but for KafkaJS with its offsets.

**Tests.** `tests/clients/test_late_transactional_requests.py`, `a_write_that_was_given_up_under_the_former_leader_is_refused` and `test_kafka_pythons_commit_fails_if_its_transaction_has_timed_out`.

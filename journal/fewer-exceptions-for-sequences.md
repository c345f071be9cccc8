# Fewer exceptions in the rules for sequences

## What KafkaJS may reuse

**The problem.** Any batch of KafkaJS's that was no duplicate was stored. So [a client that only looks like it](bugs/clients-mistaken-for-kafkajs.md) had its gaps and old repeats stored.
And after one gap, [each retry was stored twice for 70 minutes](bugs/kafkajs-skipped-once.md).

**The wrong guess.** Two narrower rules had been built, and each stopped KafkaJS for good after a late request. We concluded that no broker could refuse its gaps.
Both measured a gap from the *last* batch stored. But its counter is the sum of what is acknowledged or in flight. With nothing in flight, that cannot pass the *highest* number stored.

**The rule.** It may reuse the numbers of its last five batches, and a gap is measured from the highest number. A row has one more word only while that is ahead of its next number.
An ordinary producer's row, and its short way through the ledger, are unchanged.

| detail | why |
|---|---|
| The last five under earlier leaders count too. | A large batch that fails late at the old leader takes the counter back past many small ones. |
| An unknown producer at a new leader may go back to 0, for four more batches. | Its first batch may be at the old leader. |
| Its gap gets error 6 for the leader's first ten minutes, and not just twice. | Its retry has no gap once the earlier batch has failed, which can take its 30 s timeout. |
| 0 may follow 2³¹ - 2. | It leaves the last number out. |

**Cost.** A send that overtakes one at the old leader is no longer stored at once, and can run out of retries. One that takes the counter below all that the row remembers leaves the producer at error 45, as on Kafka.
A row that version 6 left with overlapping sends has its batches in doubt, as a new leader's are.

**Tests.** `test_a_client_that_only_begins_like_kafkajs_has_gaps_and_repeats_refused`, `test_kafkajs_carries_on_after_a_late_request_has_left_a_gap` and `a_gap_is_measured_from_the_highest_number_stored_also_after_a_checkpoint`.

## An unknown producer's attempts

**The problem.** Only a connection [hears every refusal](bugs/refusals-that-only-the-connection-hears.md), but the ledger added up attempts from any connection.

**Provoked** with a raw client on three real brokers. It sent batch 5 to a follower and batch 6 to the leader, each time on a new connection. Batch 6 was stored, and so could have been taken for the answer to both.
No stock client was made to do that.

| option | verdict |
|---|---|
| The row keeps its connection's id. | Every batch in the log would have to carry one. |
| The connection holds the batch back. | It cannot know that the ledger has counted an attempt from another. |
| **Each batch says whether it is the first attempt on its connection, and the ledger then counts afresh.** | Chosen. It is a spare bit of a byte that each idempotent batch already has in the log. |

**Cost.** A client that opens a new connection for every attempt never gets in, unless it begins at 0. The simulator's Kafka producers did that, and now keep their connection as stock clients do.

**Test.** `test_an_unknown_producers_batch_does_not_overtake_a_refused_one_across_reconnections`.

**Not explained by this.** librdkafka once had 183 records stored twice in a bucket outage that outlasted its timeout. An overtaken batch is lost and not repeated, and that producer began at 0 and stayed known.
Six more runs on a crowded machine stored nothing twice. The likely cause is [its own resend under a new epoch](../docs/clients.md#librdkafka), but we had no record of that run to show it.

**What it meets.** A move and an election already began the count afresh. After a restore, a revival or an undeletion every producer is unknown, and pays the same retries as before.

# KafkaJS lost a record under the numbers of an acknowledged one, or ran out of retries

**How it showed.** Send A was stored by the old leader, and its answer was lost. Send B was acknowledged by the new one. A then failed, so the next send, C, got B's sequence. It had B's keys and values, was called a duplicate, and was lost.
And if A had never arrived, B was [asked to retry](kafkajs-overtakes-at-a-new-leader.md) until A failed, which KafkaJS's five retries do not outlast.

**Cause.** KafkaJS has one request in flight to each broker, and one counter for each partition. A failure lowers the counter, whatever has been sent since.

**Fix.** KafkaJS is no longer refused, and the count of 99 attempts is gone. Where there is a sign that its counter may have gone back over an acknowledged batch, a seeming retry is stored (`shard/ledger/producers/reuse.rs`).

| sign | holds |
|---|---|
| It has skipped ahead, so two of its sends were in flight at once. | [for 70 minutes](kafkajs-skipped-once.md), with or without a change of leader |
| The same connection was told that these numbers are stored. | within ten minutes of a change of leader |

**Test.** In `tests/clients/test_kafkajs_producers.py`: `test_kafkajs_loses_no_record_that_it_sends_under_the_sequence_of_a_like_one[kept]` and `test_kafkajs_does_not_run_out_of_retries_while_the_old_leader_has_a_send`.

**Cost.** After either sign a true retry is stored twice. A producer that awaits each send meets that only if an answer takes longer than its timeout, on a connection that survives, while the leader is new.
Every fingerprint gives two of its 32 bits to the signs. A connection of KafkaJS's remembers a number for each partition, up to 4,096.

## Where there is no sign

**How it showed.** C was still lost if the connection that had acknowledged B was broken, or the leader changed again.

**Cause.** The brokers see A at the old leader, B at the new one, and B's bytes again on another connection. That is B's retry if B's answer was lost, and C if A's was. They cannot know which answer arrived.
To drop it loses C, and to store it repeats B.

**Fix.** It is neither dropped nor stored, but refused with DUPLICATE_SEQUENCE_NUMBER, at which KafkaJS fails the send. A retriable code would not do: the same request would come again, for ever if A is like B too.

KafkaJS's next number is the count of its records that are acknowledged or in flight. So it comes back to an acknowledged batch only if another was in flight, at another broker, when that one was numbered.
A partition therefore remembers whether each batch was stored within ten minutes of a change of leader. The doubt stays with the batch, since C may come at any time.

| a batch like a stored one | is |
|---|---|
| which is not in doubt | a duplicate. So is the retry after a first failover. |
| whose request this connection saw fail, for another partition's sake | a duplicate. That is the usual retry in a rolling restart. |
| which this connection acknowledged, or refused as in doubt | stored. So an application that sends it again gets through. |
| any other | refused |

**Tests.** The `[broken]` and `[left]` cases of the test above, `a_batch_that_a_new_leader_stored_stays_in_doubt_under_later_ones_and_in_a_checkpoint` and `a_batch_that_comes_again_says_what_its_connection_was_told`.

**Cost.** A true retry of a batch in doubt fails, though the batch is stored once. That takes a lost answer, or a second failover, within ten minutes of a change of leader. The last assertion of
`test_a_retry_of_kafkajs_is_stored_once_at_a_new_leader` is expected to fail. To store such a retry instead would have repeated records in silence, for producers that await each send too.

Twenty producers awaited each send through six restarts, ten seconds apart. None saw the error in 18 such restarts, clean or by `kill -9`, with logs in memory. With the followers paused for 150 ms before
each kill, so that batches were in flight, 17 sends failed in six. Each was stored once, and no later send was lost or repeated (`test_kafkajs_carries_on_after_a_retry_was_refused`). Before the fix none failed.

**It can also repeat a batch.** If a send spans brokers, KafkaJS heeds only the first error. Where that is another broker's and retriable, it sends the refused batch again, which is then stored.
`test_a_retry_at_a_new_leader_is_stored_once_though_another_broker_fails_too` passed before the fix, and is expected to fail. That request is just what the application's next like send would be.
To drop it would lose that send. To refuse it again would stop for good any application that sends again after an error, or whose records are all alike, since KafkaJS never passes those numbers.

Both ways of refusing it again were built, and run against the real KafkaJS.

| a batch in doubt is refused | the retry above | `test_kafkajs_carries_on_after_a_retry_was_refused[tick]` |
|---|---|---|
| twice, and then stored | is stored once | fails: a new send gets the error, and is not stored |
| always | is stored once | fails: of 100 new sends to a sound cluster, all failed and none was stored |

No rule passes both tests. In each the leader stores a batch, refuses it on a new connection, and then gets it once more on that one. One test needs that stored, and the other needs it not to be.
What differs is a request that never reached another broker. KafkaJS does ask for Metadata before its retry, but of any broker, and an application may pause as long as a retry does.
Any fixed count of refusals is overlooked if the other broker fails as often. And each further one tells a new send that it is a duplicate, though it is not stored. So neither was kept.

Both costs are met more often than the loss was. The fix stays, because an error or a repeated record can be mended, and a record that is lost in silence cannot.

**What is left.** KafkaJS can also have a batch at another broker with no change of leader, if a broker that is cut off has [guessed wrong](kafkajs-and-a-guessed-leader.md), or if its `requestTimeout` is over ten minutes.
`no_like_batch_is_lost_if_a_retry_was_at_a_broker_that_never_led` is expected to fail. The true leader then sees just what it sees of any lost answer.
So the only cure at the partition is to doubt every batch. That was tried: the plain retry after one broken connection then failed its send (`test_a_retry_whose_records_have_other_times_is_stored_once`).
That would leave KafkaJS no idempotence at all, and applications that send again after an error would repeat records at every failover. It was not kept.

To remove the cause was tried too: a broker that is cut off guessed no leader. KafkaJS then never left it, though the majority had leaders, and wrote nothing until the tests were ended at 100 s.
`test_a_client_produces_and_reads_past_a_broker_that_is_cut_off[kafkajs]` and `test_kafkajs_drops_no_records_when_it_is_sent_away` both failed. One fault would stop a producer, to prevent a loss that takes four. It was not kept.

A second reader [built the third cure](../patches/doubt-while-a-broker-is-silent.patch): to doubt batches also while any broker is silent, and for ten minutes after. Each case ran once, on three brokers.

| case | without it | with it |
|---|---|---|
| A follower is down. A, B and B's bytes are sent by hand, on three connections. | The last is acknowledged and dropped. | It gets 46. |
| A follower is down, and the real KafkaJS loses one answer. | Its retry succeeds. | Its send fails. |
| The same, after that follower has restarted. | Its retry succeeds. | Its send fails. |

So it works, but two ordinary faults then break the promise to a retry on every partition, to prevent a loss that takes four and like records. It was not kept.
A narrower rule was not built. It would doubt only a batch whose connection did not acknowledge the one before. That costs far less, but misses an answer that timed out on a connection which stays open.

**The same reader checked the two costs above,** and confirms that neither has a cure. Each rests on two histories that reach the brokers as the same requests, and need opposite outcomes.
We looked for a field that differs. Timestamps are set anew at each attempt, and the correlation id rises for a retry as it does for a new send. What differs is which answer reached the client, and no request says that.

## A retry to another partition

KafkaJS chooses a partition anew for each attempt at a record without a key, and gives it that partition's next number. `test_a_retry_that_kafkajs_sends_to_another_partition_is_stored_once` is expected to fail, and no broker can pass it:

1. A record is stored in partition 0, and its answer is lost. The retry goes to partition 1.
2. The same record is stored in partition 0, and acknowledged. The application sends it again, and it goes to partition 1.

The requests are the same, and the second history must store both (`test_two_like_sends_of_kafkajs_to_different_partitions_are_both_stored`). Nor can both be refused as above. The brokers need see no fault at all:
KafkaJS times out on a connection that stays open, and the other partition may have another leader. And it deals a send's records out afresh, so no batch need be like an earlier one.
So a healthy cluster would have to refuse any record without a key that its producer has sent before, to any partition. Applications that repeat a value could then not run.

**Kafka, as a control,** on one broker. The real KafkaJS had its record stored twice by a retry to another partition. Of batches that were made by hand, one under a stored batch's numbers was acknowledged and dropped,
even on the same connection and even with other records. A gap got 45.

# The offsets of two aborted attempts joined the next transaction

**Found by** the independent tester of groups.

**How it showed.** KafkaJS's link to its group's coordinator stalled. Its application tried a batch twice, and aborted each time. When the link recovered, a third transaction committed that batch's offset, with none of its output.

**Cause.** [A write that may be older than an abort](../no-write-outlives-its-abort.md) is refused once, and its repeat is taken to show that the client is still there. KafkaJS keeps its connection after a timeout, so the second attempt waited behind the first, and passed for its repeat.
A write was also known only by the sum of its offsets.

**Fix.** A repeat counts only if it was read after the refusal, and has the same partitions and offsets. For KafkaJS no repeat counts. It is answered, its connection is then closed, and its retry comes on a new one, which is younger than the abort.

| option | verdict |
|---|---|
| Only ask that the repeat was read after the refusal. | A slow link delivers two old copies apart. It is enough for clients that close a connection at a timeout, as all others that were tested do. |
| Hang up in place of the answer. | By its source, KafkaJS then fails `sendOffsets` and aborts. If both coordinators are one broker, the new connection is older than that abort too, and so on for ever. |
| **Answer, and then hang up.** | KafkaJS retries at that code by itself, and connects anew if need be. |

It is a guess about a client, by its greeting and its version of the request. To close every client's connection would cost the others their records in flight.

**Cost.** KafkaJS connects once more after an abort or a change of leader. A request that it sends just then fails, and is retried or aborted.

**Tests.** `test_the_offsets_of_two_aborted_attempts_are_not_committed_with_the_next_transaction` and `test_kafkajs_commits_offsets_in_the_transaction_after_an_abort`.

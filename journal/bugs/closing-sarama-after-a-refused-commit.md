# sarama's Close hangs after a refused commit

**Open, and no broker can fix it.** `test_sarama_can_close_after_a_refused_commit` shows it.
Since cluster version 7 a group can [allow rewinds](../a-rewind-in-one-step.md). The commit is then taken, and `Close` returns.

**How it showed.** An application outside a group moved its offset backward, which P7 refuses. `PartitionOffsetManager.Close` had not returned after 30 s.

**Cause.** In sarama 1.62 (`offset_manager.go`), with automatic commits:

1. `Close` returns when the partition's manager is released.
2. It is released once it is not *dirty*, or by force. Only the application's own calls and a consumer group's rebalance use force.
3. Only `updateCommitted` clears *dirty*, and `handleResponse` calls that for error code 0 alone.
4. Any other code, a partition that is missing from the answer, a closed connection and a missing coordinator all leave it dirty. It is sent again a second later.

**Why there is no fix.** So the one answer that ends the wait is success. To give it and store the offset breaks P7. To give it and store nothing tells a tool that its rewind was made.
A member is given such a success, since it goes on reading from where it is. An outsider's commit is all that it does.

**The control.** The same program against Kafka 4.4.0:

| the commit | Kafka's answer | `Close` |
|---|---|---|
| backward | success, and Kafka permits that | returns |
| with 5,000 bytes of metadata | OFFSET_METADATA_TOO_LARGE, 30 times | had not returned after 30 s |

So sarama hangs after a lasting refusal from Kafka too. P7 adds one more way to get one.

**What an application can do.** Close the `OffsetManager`, which gives up after `Consumer.Offsets.Retry.Max` attempts. Or turn off `Consumer.Offsets.AutoCommit.Enable`, and call `Commit`.

**A second reader** agrees with that argument. Only code 0 ends the wait, and for an outsider's backward commit that code is either untrue or against P7. To give it only after several refusals would tell a tool that retries that its rewind was made.

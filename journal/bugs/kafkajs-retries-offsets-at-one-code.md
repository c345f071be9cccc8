# KafkaJS retries a transaction's offsets at one code only

**What was seen.** KafkaJS's `sendOffsets` failed with "The coordinator is loading" on a healthy cluster. The independent tester of transactions reproduced that in two ways.

| case | what Weir did |
|---|---|
| The offsets follow an abort. | It refused them once, [since they may be late](../../docs/transactions.md#after-an-abort). An application that aborted at this error met it again in each later transaction. |
| They are the group's first in a partition, and the bucket is slow. | It held them for 2 s, and then refused them. [The wait](../a-groups-first-commit.md) is up to 4 s. |

**The cause.** Both refusals were COORDINATOR_LOAD_IN_PROGRESS, and we believed that every client retries that. KafkaJS means to, but its list of retried errors spells that name otherwise than its table of codes does.
The only code on the list that matches is UNKNOWN_TOPIC_OR_PARTITION. Our test of late offsets spoke for KafkaJS over a bare socket, and no test gave the real client a slow bucket.

| option | verdict |
|---|---|
| Hold the request for the whole wait | It cures the slow bucket alone. After an abort, the client's own retry is the proof that it is still there. |
| Recognise KafkaJS | It is one more guess at which client is speaking. |
| **Versions 0 and 1 of TxnOffsetCommit get UNKNOWN_TOPIC_OR_PARTITION** | Chosen. KafkaJS stops at version 1. sarama, aiokafka and kafka-python treat the two codes alike, by their sources. |

A broker also held the first kind of refusal for 2 s, and asked its shard again in vain, because it could not tell the two apart. It now answers that at once.

KafkaJS misspells NOT_COORDINATOR and COORDINATOR_NOT_AVAILABLE too. So its `sendOffsets` still fails if the group's coordinator changes just then, and the application must abort.

`test_kafkajs_sends_offsets_after_an_abort` and `test_a_copiers_first_commit_outlasts_a_slow_bucket` hold this.

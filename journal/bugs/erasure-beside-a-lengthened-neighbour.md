# Expired records stayed beside a neighbour whose retention was lengthened

**How it showed.** A small topic's expired record was still in the bucket, for good, after *another* topic was set to `retention.ms=-1`.

**Cause.** Small topics [shared objects](../sharing-objects.md) if their retention was equal at the seal. An object stays while any record in it does.

**Fix.** Nobody knows at the seal whose retention will be lengthened, and objects are never rewritten. So a topic whose records expire by date shares an object with no other topic,
[as far as the PUTs can be afforded](a-put-for-every-topic.md): a range's 64 to 512 largest. ([At first it was 64](erasure-among-hundreds-of-topics.md).) No format changed. Objects that an earlier build sealed stay as they are.

**Cost.** For 40 topics and ranges that take 6 s to fill, none. A small log is cut more often: with 128 MiB, one shard and 30 MB/s on 40 topics, 25 s made 5,195 objects where they had made 635.

**Still open** for a range's further topics. We tried a PUT for every one, and that stopped producers. What is left is to copy records out of an object when a retention is lengthened.
That needs a new command and new pages on every level of the index above it, and has not been tried.

**Why nothing less will do.** Take two topics that share an object, and lengthen one's retention. The object must then stay for the one, and go for the other. So one of these has to give:

| way out | what becomes of it |
|---|---|
| no two topics share | Tried: [producers were held back](a-put-for-every-topic.md). A higher bound only moves the case to the next topic. |
| the object goes by the retention at its seal | It deletes records that the longer retention promises to keep, which is worse. |
| the longer retention is refused | So does this, since the operator can no longer save records that are about to expire. |
| the live records are copied out, or each topic's are encrypted under a key that can be deleted | It would work. Either is a new format for the bucket, which cold reads, deletion, the search for orphans, `verify` and restores would all have to learn. |

**Test.** `test_records_leave_the_bucket_by_their_own_retention`, and `six_hundred_topics_that_expire_lie_apart`, which is expected to fail.

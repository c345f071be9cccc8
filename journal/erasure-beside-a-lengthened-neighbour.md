# Expired records stayed beside a neighbour whose retention was lengthened

**How it showed.** A small topic's expired record was still in the bucket, for good, after *another* topic was set to `retention.ms=-1`.

**Cause.** Small topics [shared objects](sharing-objects.md) if their retention was equal at the seal. An object stays while any record in it does.

**Fix.** Nobody knows at the seal whose retention will be lengthened, and objects are never rewritten. So a topic whose records expire by date shares an object with no other topic.
Such a topic also leaves the bucket when it is deleted, however small it is. No format changed. Objects that an earlier build sealed stay as they are.

**Cost.** One PUT for each topic that has records in a range. For 40 topics and ranges that take 6 s to fill, that is what it was. For 10,000 quiet topics on ten shards it is up to 1,700 PUTs a second, or $22,000 a month.
Topics with `retention.ms=-1` still share. Single runs of 25 s, with one shard, 30 MB/s spread evenly over the topics, and a bucket that takes 100 ms:

| `log.capacity` | topics | objects before | objects now | MB/s now | log used before | log used now |
|---|---|---|---|---|---|---|
| 2 GiB | 1,000 | 184 | 7,859 | 29.8 | 2% | 8% |
| 128 MiB | 40 | 635 | 5,195 | 30.0 | 17% | 11% |
| 128 MiB | 1,000 | 659 | 72,290 | 28.8 | 15% | 76% |

So a small log with very many busy topics is now limited by the bucket's requests. A larger one has larger ranges, and so fewer.

**Test.** `test_records_leave_the_bucket_by_their_own_retention`.

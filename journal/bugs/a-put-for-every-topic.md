# A PUT for every topic filled the log

**How it showed.** 2,000 topics got 4 MB/s in all, on one shard with a log of 128 MiB and a bucket that takes 0.5 s at p50 and 2 s at p99.
In 50 s that made 39,927 objects. The log was 77% full, producers were held back, and 3.4 MB/s were acknowledged. It had been 365 objects, and all of the load.

**Cause.** [To erase by date](erasure-beside-a-lengthened-neighbour.md), every topic with a `retention.ms` got an object in every range, and at most 128 PUTs of a range go at once.
Before that, whoever may create topics could do the same by giving each another retention.
It would not have kept the date either: 10,000 topics on ten shards make 1,700 objects a second, and 1,000 are deleted.

**Fix.** A range's objects are bounded (`index/layout.rs`). Its 64 largest topics that expire lie apart, or seven for each second that it took to fill, up to 512.
As many classes of retention follow. What is left shares by the logarithm of its `retention.ms`. [Later](erasure-among-hundreds-of-topics.md) it became 512 topics for every range, and [then](a-trickle-to-many-topics.md) 64 for each second.

**Cost.** Beyond those topics, a lengthened neighbour keeps expired records again. Beyond those classes too, a record can stay for twice its retention, or longer if only `retention.bytes` released it.
That delays erasure for some small topics, where the other stopped every producer of the shard.

**Test.** `test_thousands_of_small_topics_do_not_take_a_put_each`, and `topics_that_expire_lie_apart_as_far_as_the_puts_can_be_afforded`.

**That system test once failed with no fault of Weir's.** It took for granted that 2,000 records are sent within one `seal.interval`. On a busy machine they took two ranges, of 513 objects each.
It now allows its 1,000 objects for each interval that the sending took, and 666 for any one range. If the sending takes under one interval, that asks more than before. If it takes over three, a range has too few topics to show the bug.

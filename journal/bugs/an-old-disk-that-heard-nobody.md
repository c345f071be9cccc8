# An old disk that heard nobody acknowledged records that were lost

**How it showed.** A cluster grew from one broker to three. The first was started on its disk from before that, while the others and the bucket were down.
After 5 s it led alone, and acknowledged a record at offset 0, which another record had. That record was lost when the others came back.

**Cause.** [A sole voter without a proof](a-sole-voters-old-disk.md) waited only 5 s for the archive, and took silence for consent.

**Fix.** The catalog's sole voter stays mute until the archive has answered or the operator has vouched (`node/node/identity.rs`), and the status names both.
The answer is enough, since [the archive knows of any growth beforehand](growth-that-the-archive-did-not-know-of.md). Nothing is stored, so the wait holds at every cluster version.
The old disk never runs, and so catches up by itself when the others return.

**Tests.** `test_an_old_disk_that_hears_nobody_acknowledges_no_record_that_is_then_lost`, and `test_a_single_broker_that_lost_power_during_an_outage_says_what_it_waits_for`.
The tests of what a fork does to the others now get one by a false vouch.

**Cost.** A single broker that starts without a proof while the bucket is down, or denies it, serves nobody until that ends or it is vouched for. That is after a power cut, and after a clean stop whose proof is in the bucket.
One that crashed, or was stopped during the outage, starts as before if its machine stayed up. So does any broker whose catalog has two voters or more.

## Why it has to wait

Take a single broker that lost power, and a copy of its disk from that moment which is put back after the cluster has grown. The disks are the same, byte for byte. Neither has a mark or a witness of one,
both have a new boot id, and neither hears a peer or the bucket. So whatever starts the one starts the other. P8 had brokers start without the bucket, and P1 and P9 that an old disk loses nothing. Here only one can hold, and data comes first.

**Still open.** So P8 is broken for such a broker, and `test_a_single_broker_that_lost_power_starts_without_the_bucket` is expected to fail. A clean stop cannot be spared either: a copy of the stopped disk has the same proof, and only the bucket knows that it is spent.

Nor does any change of format help, for each place in which the difference could be kept fails:

| where | why not |
|---|---|
| on the disk | The copy was made before the growth, and has whatever the disk had then. |
| beside it, on its machine | The mark is that, and a power cut takes it. One that outlived a power cut would be on a disk, which can be copied too. |
| in the time that has passed | A lease on the bucket, with growth waiting for its end, would let it start within that lease. But it needs a clock that a restored machine cannot turn back, and ends long before most outages do. |
| in what it serves | An acknowledgement may be lost, and even a read may give an end that the cluster has passed. |
| in a promise never to grow | That is a vouch, given beforehand. |

To start it is safe only on the operator's word, and `weir vouch` is that.

**A second reader confirms this.** The two starts get the same inputs, so no rule can treat them differently. Growth is not even needed: a copy from before any later seal is such a disk too, and would give out sealed offsets again.
To skip ahead in the offsets would not help, since two starts of one copy would skip alike.

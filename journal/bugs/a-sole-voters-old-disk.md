# An old disk from a time with one voter led alone

**How it showed.** A snapshot of a revival's survivor was put back once its shard had three voters again. It elected itself within a millisecond, the two healthy brokers followed it, and it gave out 903 offsets again.

**Cause.** A sole voter without a proof waited only for peers that it already knew of. A shard's replica learns of those from the catalog, and the catalog's from its sockets, both of which come later.

**Fix.** A sole voter without a proof stays mute until whoever could know better has had the chance to say so.

| the log | waits for |
|---|---|
| a shard | a catalog that has caught up, and an answer from every broker that this wants there |
| the catalog | 2 s in which brokers that it has never heard of can dial it, an answer from every voter that it wants, and [the archive](old-disks-and-the-archive.md) |

If nobody could tell it, it went on alone, so that a single broker could start without the bucket. It then keeps brokers that it does not know away from its logs, and stops once one of them
names voters that it has never heard of.

**Tests.** `test_an_old_disk_that_has_run_alone_stops_and_harms_nobody_once_it_hears_the_others`, `test_a_disk_from_when_it_was_the_only_replica_leads_no_second_log`, `test_the_first_broker_of_a_grown_cluster_does_not_lead_alone_on_an_old_disk`,
and `weir-sim run --growing`, which puts a founder's first disk back.

**Cost.** A single broker that was stopped or rebooted starts 2 s later. One that crashed does not.

**Later.** What it acknowledged while it heard nobody was lost, so [it now waits for the bucket or a vouch](an-old-disk-that-heard-nobody.md).

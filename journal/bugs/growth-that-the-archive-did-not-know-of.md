# A cluster grew without the archive's knowledge, and an old disk took its place

**How it showed.** A single broker got two more while the bucket was down, and three disks acknowledged 900 records. The first broker was then started alone on its old disk, with the bucket up. It sealed its own records,
and the revival that followed gave up the 900. So one old disk of three cost acknowledged records.

**Cause.** Only the other brokers knew of the growth. The old disk saw just what a single broker sees after a power cut, and that must start by itself. A disk that was copied between a newcomer's registration
and the entry that made it a learner did not know of it either.

**Fix.** A newcomer becomes a learner first, then registers, and gets the catalog only once that is archived (`node/node/growth.rs`). So each copy of the first disk either waits for a learner or is behind the archive.

A revived catalog asks every registered broker to confirm its bucket. A single broker does not ask such a newcomer, or each would wait for the other.

**A cure that was not taken.** A revival could append the others' records beyond its hole. But the history does not say where the two logs parted, so it would repeat all that they share,
and both sides may have given one id to different topics.

**Tests.** `test_a_fork_that_the_archive_could_not_know_of_costs_the_others_no_record`, `test_a_single_broker_shares_no_log_before_the_archive_knows_of_the_others`,
`a_disk_that_has_a_second_brokers_registration_waits_for_that_broker`. The tests of what such a fork does to the others now get one by deleting the growth from the bucket.

**Cost.** A single broker cannot grow while the bucket is down. What it takes meanwhile has one copy, as the status says, and is lost with that disk. So this fix adds no copy: it ends a false claim of three.
The catalog has one more field, and the fix waits for cluster version 4.

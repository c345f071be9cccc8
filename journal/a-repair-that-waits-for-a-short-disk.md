# A repair that waits for a short disk

**How it showed.** Seed 91000827 of `--reshaping --lopsided --wild big,full,latency` was stuck before every log was whole. A shard was moving to a broker with a disk of 420 KB
for four shards. Sealing never gained on the clients, 270 KB were unsealed, and the learner got no vote in a minute. Other brokers had disks eight times as large.

It was first taken for a fault of the simulated operator, who was taught to grow such a disk. That made the run pass and left the cause, so it was reverted, and the seed fails again.

A repair meets the same. One of a shard's three brokers dies, and of two spares the first has a disk of two fifths of `log.capacity`. In 11 of 16 seeds the shard
still had two replicas 60 s later, with a `repair.after` of 2 s, and the other spare held none. With room on both, all 16 pass.

**Cause.** A learner is rightly not promoted until it has room for the whole log, and its disk does not slow the producers. But `best_spare` goes by racks and counts of replicas,
and knows nothing of disks. `must_leave` takes a choice back only if that broker is gone or draining. So the wait lasts as long as the backlog.

By reading, such a copy also counts as under way. Leads and partitions are not balanced meanwhile, and four such copies hold up the repairs of other shards.

**Not fixed, and no fix was built.** No record is lost, and the status names the disk. Free or grow it: the seed above passes then, as it does with slower clients.
The planner would have to learn each broker's room, and to give up a learner that does not fit, without swinging between spares when none does.

**Tests.** `a_repair_passes_over_a_spare_whose_disk_cannot_hold_the_log` is expected to fail. `a_shard_is_repaired_while_sealing_is_behind` is the same with room.

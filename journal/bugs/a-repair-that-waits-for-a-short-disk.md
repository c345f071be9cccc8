# A repair that waits for a short disk

**How it showed.** Seed 91000827 of `--reshaping --lopsided --wild big,full,latency` was stuck before every log was whole. A shard was moving to a broker with a disk of 420 KB
for four shards. Sealing never gained on the clients, 270 KB were unsealed, and the learner got no vote in a minute. Other brokers had disks eight times as large.

It was first taken for a fault of the simulated operator, who was taught to grow such a disk. That made the run pass and left the cause, so it was reverted, and the seed fails again.

A repair meets the same. One of a shard's three brokers dies, and of two spares the first has a disk of two fifths of `log.capacity`. In 11 of 16 seeds the shard
still had two replicas 60 s later, with a `repair.after` of 2 s, and the other spare held none. With room on both, all 16 pass.

**Cause.** A learner is rightly not promoted until it has room for the whole log, and its disk does not slow the producers. But `best_spare` goes by racks and counts of replicas,
and knows nothing of disks. `must_leave` takes a choice back only if that broker is gone or draining. So the wait lasted as long as the backlog.

By reading, such a copy also counts as under way. Leads and partitions are not balanced meanwhile, and four such copies hold up the repairs of other shards.

**Fix, in part.** A broker's heartbeat already says when its disk is short, so no format changes. If a shard lacks a voter that is to stay, and its newcomer still says so
and has no vote ten seconds after it first did, the planner takes another spare (`planner/short_disks.rs`). One that is known to vote is never passed over.
A newcomer that gets its vote just as it is passed over keeps it until the next has one, since a log removes no voter before all that it wants can vote. It can have five voters meanwhile.

A broker stops saying so once it has dropped the log. So every broker remembers who has said it, until the shard has the voters that it wants. Each spare is tried once,
and if none fits, the last keeps the replica. Only a leader of the catalog that was restarted meanwhile may try them once more.

**Cost.** A newcomer on a short disk that was merely slow is passed over too, and its copy is begun again elsewhere. By reading, if that next disk is too short, the repair waits there, though the first might have done.
The planner goes by the first words of a message, `quotas::SHORT_DISK`.

**Two cases that were cured later.**

- A repair did not take a spare in a more crowded rack, since one rack could then hold every copy of an acknowledged record. But a repair that has no other spare accepts that, so this one now does too.
  Spreading then offers the replica to the short disk again, and the shard keeps three voters while it waits.
- A step of spreading was never taken back, since it would be planned again. It now goes to another spare if that is a better place than the voter that leaves, by racks and then by counts. So every step still gains, and nothing flaps.

**The last two cases.**

- A broker said nothing until its shards filled half of their room, though one large log among small ones can be too much for its share long before. It now names its disk once any log fills nine tenths of its share, and a newcomer is denied its vote only from nineteen twentieths.
  `a_short_disk_is_named_if_one_log_among_empty_ones_is_too_large_for_its_share` shows that. It replaces a test of the planner that had no word from the broker to go by.
- A step of spreading still waits if no other spare would gain anything. The shard has all its voters meanwhile, and to take the step back would only plan it again. The harm was that it counted as a copy under way, which stopped all balancing.
  It no longer does: `a_newcomer_that_waits_for_a_short_disk_holds_up_no_balancing`. The seed above was not run again.

**Another seed that fails.** Seed 93000013 of the same plan is stuck before the cluster does without a broker, with this fix and without. It is none of the cases above: the lost broker
has been replaced, and no replica is moving. Broker 2 already votes in two shards, and its disk is too short for their unsealed logs, so it stays out of sync while sealing is behind.
[The guide](../../docs/operations.md#a-full-disk) says so of a short minority, and the status names the disk, but the run demands that every voter is in sync. The planner replaces no such voter,
so those shards have two current copies until the disk is freed or sealing catches up. No fix was tried, and the run was left as it is.

**Tests.** `a_repair_passes_over_a_spare_whose_disk_cannot_hold_the_log` failed before the fix. `a_repair_or_a_drain_tries_each_short_spare_once` shows that nothing flaps.
`spreading_passes_over_a_spare_with_a_short_disk` and `a_repair_passes_over_a_short_disk_for_a_spare_in_a_more_crowded_rack` show the later cures.

## The wait of a step of spreading is a known issue

A later reader listed the step that has no second choice, with `a_step_of_spreading_that_waits_for_a_short_disk_is_given_up`, which is expected to fail. No cure was built.

To take the step back, the planner must know when to try again. But a broker that has dropped the log no longer says that its disk is short, nor that it has been freed.
A timer would copy the log again and again, and leave the racks crowded for a while after the disk was freed. The learner that waits gets its vote as soon as there is room. A true cure needs each disk's room in the heartbeats.

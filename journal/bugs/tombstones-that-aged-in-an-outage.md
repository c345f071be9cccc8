# Tombstones aged during an outage

**Who found it.** The independent tester of history.

**How it showed.** With 40 s for tombstones, the bucket was down for 42 s, or two brokers of three were, or all were paused. A reader that went on 12 s later never got the tombstone, and kept the deleted key.

**Cause.** The stopwatch counted all the time in which the compacting broker's process existed.

**Fix.** The broker looks once a turn, and counts a turn only if the partition was served at both its ends: its topic is not deleted, and it has a leader that reaches the bucket and the catalog.
A turn that is over 5 s too long was a pause, and does not count.

**What is left.** A broker takes up to 10 s to notice that the bucket is gone, and that time counts.

**Cost.** Tombstones stay longer by each outage, and by the turns in which a round computes for over 5 s.

**Test.** `tombstones_do_not_age_while_nobody_can_read_them`.

# A leader with a short disk refused producers

**Found by** the independent tester of disks.

**How it showed.** In a bucket outage, a leader whose disk held a little over half of `log.capacity` refused every batch, though its followers had room.

**Cause.** It gave way only below half of the others' room, or when it was fuller than batches can make it.

**Fix.** Once the log takes two thirds of its room, it gives way if it has a sixteenth less than the others. It gets the lead back only when the log takes less than half.

**Test.** `test_a_leader_whose_disk_holds_over_half_of_the_log_gives_way_before_it_refuses`.

**Cost.** Two more transfers of leadership in such an outage. The simulator allowed one only if it about doubled the room, which was the old rule, and now asks for the smaller gain. The disk must still be nearly full, and each leader may do it once.

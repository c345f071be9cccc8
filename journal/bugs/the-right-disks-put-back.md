# Putting the right disks back failed for good

**How it showed.** Two brokers were started on old snapshots. The status said to put the old disks back, and once that was done it said the same for ever. Only a revival helped.

**Cause.** The start on a snapshot wrote a mark with a higher number, which named no log as complete. The right disk then seemed to be behind it, and was written down as incomplete.

**Fix.** A disk that is behind its mark hands on what that said of each log, without the proof, until that log has rejoined. The right disk agrees with this, and rejoins as after a reboot.
To leave the mark alone would not do, since one log may rejoin on the snapshot while another cannot. To ignore such a mark would let the snapshot pass for whole the second time.

**Tests.** `test_whole_disks_serve_again_after_a_start_on_the_wrong_ones`, `the_right_disk_is_whole_after_starts_on_an_old_copy_but_for_what_rejoined_there`.

**Cost.** One flag in the mark, from cluster version 4, which also lets the right disk be one write ahead of what was handed on, as after a crash.

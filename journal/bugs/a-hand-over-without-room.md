# A hand-over that the catalog had no room for

**How it showed.** At 2cfd3b99, in `weir-sim replay 464 --reshaping --lopsided`, a partition was down for good in the middle of its move. No broker had a trouble.

**Cause.** The catalog's replica was given a 16th of the log's segments at a time, and the hand-over was larger. The log was asked to grow, but not by enough, and the disk was short. So the command was dropped again and again, though ten times its size was free.

**Fix.** The catalog is given what it has lately lacked, as a shard is: up to three quarters of the free room, and only what no shard has been granted.

**Test.** `on_a_short_disk_a_hand_over_of_many_producers_gets_into_the_catalogs_log`.

**Cost.** The shards have that much less room for a second. A catalog that lacks room asks the log for twice as much as before. On a disk that really is too full for the command, the partition still waits.

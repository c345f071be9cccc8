# The balancer chose the same partition for ever

**How it showed.** With the busiest partitions' moves called off, as for [producers that do not fit](a-hand-over-that-never-fits.md), the planner's test began 1,392 moves in an hour. Each could pause its partitions, and the broker was not relieved.

**Cause.** The balancer always chose the busiest partitions, and remembered nothing.

**Fix.** A partition that was chosen and has not left is passed over for a minute, and twice as long after each further try, up to about four hours. Others go instead.

**Test.** `a_partition_whose_move_is_called_off_is_tried_ever_more_rarely_and_others_go_instead`.

**Cost.** A partition whose move failed for a passing reason waits too. A new leader of the catalog begins afresh.

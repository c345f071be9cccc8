# A second growth that went unread

**Found by** the independent tester of clients, who tried to break the first fix.

**How it showed.** A topic grew from 2 partitions to 4, and then to 6. Its classic group never read the last two.

**Cause.** The coordinator rebalances once for each finding, and both findings were "two partitions have no owner".

**Fix.** A finding also says how many partitions the topic has.

**Tests.** `a_group_rebalances_for_each_growth_by_the_same_number_of_partitions`.

**Cost.** None.

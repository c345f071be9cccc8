# A move was called off late because of its open transactions

**How it showed.** The independent tester of leads opened 450 transactions with long ids in one partition, and gave one broker a small log. `weir move` was accepted, paused the partition, and was then called off without a reason.

**Cause.** A hand-over carries the partition's parts behind its producers. The checks before a move counted only the producers, and a leader reported no partition with fewer than 1,024 of those.

**Fix.** Both now count the parts (`Parts::bytes_to_move`). So the command refuses and says which log is too small, and the planner chooses no such move.

**Test.** `a_move_is_refused_if_its_open_transactions_do_not_fit_in_the_target`.

**Cost.** A leader adds up its open parts once a second. Transactions that began within the last second are counted only by the source, which then cancels the move before it pauses the partition.

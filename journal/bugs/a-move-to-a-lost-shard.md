# A move to a lost shard held up every other

**Found by** the independent tester of the operator's tools, and the tester who checks the clients' record.

**How it showed.** A move was accepted just before its target lost its majority. No other partition could leave its source, and balancing stopped. If the target was lost during the freeze, the partition was down for 11.5 s.

**Cause.** A freeze takes all open moves at once, so it waited until every target took writes. Nothing cancelled the move that it waited for, and a hand-over was cancelled only after 10 s.

**Fix.** The source's leader cancels a move whose target has taken no writes for 5 s, or for 1 s once the partition is paused.

**Test.** `test_a_move_whose_target_loses_its_majority_is_called_off_and_holds_up_no_other`. The shorter pause was checked with the tester's own case.

**Cost.** A slow election at the target can call off a move, which must then be ordered again.

# Moves paused producers and were soon undone, while a sick leader stayed

**Who found it.** The reviewer of scale, on nine separate machines at `peak`.

**How it showed.** With no fault, producers paused for 1.9 to 2.4 s three times in four minutes, and sixteen leads changed hands. A broker whose host took half of its cores got its lead back, and kept it.

**Cause.** The balancer took backlogs, stand-ins and a false sign of a full link for lasting load. A busy stand-in ended a quarantine, every hiccup was a verdict, and nothing looked at a leader's commits.

**Fix and cost.** [A move must pay for its pause](../a-move-must-pay.md).

**Tests.** `noise_and_brief_stand_ins_pause_no_partition`, `partitions_do_not_chase_a_hot_spot_and_none_moves_twice`, `a_broker_that_keeps_limping_does_not_get_its_lead_back_because_its_stand_in_is_busy`,
`of_machines_that_keep_hiccuping_only_one_is_named_and_a_real_fault_is_still_found_soon`, `a_weak_machine_is_named_once_its_commits_stay_slow_even_beside_another` and `a_weak_machine_that_was_named_is_given_no_lead_until_it_is_quicker`.

# Tests that had been loosened

The independent auditor of version 5 listed the tests that had been loosened or deleted. These four concern neither transactions nor moves, and could each have hidden a bug.

| what was loosened | what holds it now |
|---|---|
| Nothing read back what was written beside 200 replays. | `test_200_groups_replay_beside_the_producers_and_none_is_starved` finds every acknowledged batch at its offset. The replays' rate is still left to `scripts/figures`. |
| The fleet that overfills the table of producers had changed its shape. | `test_a_fleet_that_is_many_times_the_bound_carries_on` runs both shapes. |
| The chaos run always excuses a complaint that a broker limps. | It still does, since a shared machine does limp. `test_a_broker_that_limps_is_named_leads_nothing_and_leads_again_once_it_is_well` demands that the complaint ends. |
| The chaos probe takes a partition that a fetch leaves out for "no error". | This needed no change. The final sweep has a deadline, and the checker demands every offset of it. |

None of the stricter tests found a bug.

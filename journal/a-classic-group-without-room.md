# A classic group without room

**Found by** the independent tester of leads.

**How it showed.** Its user's other groups had filled the room when one of its topics was created. It then read no topic at all, and the status did not name it.

**Cause.** The larger assignment could not be saved, and each refusal began another rebalance.

**Fix.** A group that has members may exceed its owner's share by a twelfth for them, which offsets cannot take. The status names a classic group whose save is refused for room.

**Tests.** `a_running_classic_group_has_room_for_a_larger_assignment_and_is_named_when_even_that_runs_out`.

**Cost.** One user can hold 13/16 of the room, where it was 3/4. A group that outgrows the reserve too still stops until room is made. The reserve waits for cluster version 6.

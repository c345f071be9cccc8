# A classic group without room

**Found by** the independent tester of leads.

**How it showed.** Its user's other groups had filled the room when one of its topics was created. It then read no topic at all, and the status did not name it.

**Cause.** The larger assignment could not be saved, and each refusal began another rebalance.

**Fix.** A group that has members may exceed its owner's share by a twelfth for them, which offsets cannot take. The status names a classic group whose save is refused for room.

**Tests.** `a_running_classic_group_has_room_for_a_larger_assignment_and_is_named_when_even_that_runs_out`.

**Cost.** One user can hold 13/16 of the room, where it was 3/4. The reserve waits for cluster version 6.

## Beyond the reserve

If a running group's save is refused for room, it now rebalances, and each member's assignment is cut down to the partitions that the group had, or has offsets in (`group/classic/shortage.rs`).
That is a part of what the leader assigned, so no partition gets two owners. The status names the group meanwhile, and it rebalances again once the rest fits. A new coordinator finds the unread partitions, and tries again.
To hand out the former assignments was rejected, since a member that has restarted has none.

**Test.** `a_classic_group_that_outgrows_its_reserve_keeps_its_partitions_and_gets_the_rest_once_there_is_room`.

**Cost.** Up to two more rebalances as the shortage begins, and at each change of coordinator.

**What is left.** An assignment that carries its assignor's own data, as that of Streams does, cannot be cut down, since the data may name the partitions too. Nor does this help if the members themselves no longer fit.
Such a group still stops: `a_group_whose_assignments_are_opaque_keeps_one_when_it_outgrows_its_reserve` is expected to fail.

# One epoch covered two owners of a partition

**Found by** the independent tester of clients.

**How it showed.** A member of a KIP-848 group took its group metadata while it still had a partition, and its transaction sent the offsets after the partition had moved. Both owners' transactions committed, so a record was copied twice. Kafka 4.4 refuses the late one.

**Cause.** The member's epoch rose when it was asked to give up a partition, and not when it had done so. Offsets at the present epoch are not held against what the member owns.

**Fix.** The epoch rises at both steps. Checking ownership at the present epoch was rejected, since Kafka accepts such offsets and applications may rely on that.

**Tests.** `an_epoch_in_which_a_member_still_had_a_partition_commits_nothing_there_once_it_has_moved`.

**Cost.** A plain commit in a partition that its member has just given up is refused too, if it crosses that heartbeat.

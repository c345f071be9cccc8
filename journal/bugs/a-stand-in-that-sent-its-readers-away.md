# A follower that was named as the leader did not behave as one

The independent testers of the core and of disks found five forms of this, in clients whose zone is known.

| how it showed | cause | fix |
|---|---|---|
| After one read of the follower's log had taken 500 ms, kcat and KafkaJS read nothing for five minutes once their partition moved. | The follower named the true leader as the preferred replica. A client forgets that only when Metadata names another leader, and this one's Metadata went on naming the follower. | Such a reader waits for the log, as at a leader. Nor does a refusal name a replica to it. |
| A Fetch before v11 was told "no error, no records" below the end, a thousand times a second. | It was the same answer, in a version that has no field for the replica. | The same. |
| While the bucket was down, KafkaJS joined its group several times a second. | The follower answered a failed cold read with error 6, to send the reader to a leader of which it never hears. | It reads again, as a leader does. One that has lost the bucket alone is no longer named, and still refuses. |
| A waiting fetch slept through its partition's move. | Only a leader woke the readers of a partition that it had handed over. | A follower wakes them too, also if its catalog has passed over the hand-over. |
| Behind a cut link, DescribeProducers hid an open transaction. | Any follower answered from its own ledger. | One that stands in first confirms with its leader that it is current, by an empty fetch. |

**Cost.** A client in its zone now waits for its follower's slow disk, where some clients got on sooner at the leader.

**Tests.** `a_reader_that_takes_the_follower_for_its_leader_waits_for_the_disk`, the three `a_follower_that_stands_in_…`, and `test_a_fetch_that_waits_at_a_follower_is_answered_when_its_partition_moves`.

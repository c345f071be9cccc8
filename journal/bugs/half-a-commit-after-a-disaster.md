# Half a commit after a disaster

The independent auditor found it for a restore, and the tester who followed up old leads for a revival. A debit was read and its credit was aborted, though both records were kept.

**Cause.** Only the coordinator knew a transaction's fate. One that had lost its log's end aborted what it had as open, and one that had not remembered only eight runs of commits.

**Fix.** From cluster version 6, every shard remembers the commits that it has had a marker for, and the coordinator those that it has completed. They are forgotten when all shards have sealed as far, and not by count.
A coordinator that has lost track asks every shard before it aborts. Notes from before a disaster are dropped, so a denial cannot be overtaken by an old marker.

| other design | why not |
|---|---|
| `weir restore` decides from the checkpoints, and records that. | A revival would need a second way, and shards are revived one at a time. |
| Read the decision from the sealed markers. | A sealed marker has no transaction's number, and a classic producer keeps its epoch. |
| A participant remembers only the numbers that it has seen. | It sees only some of an id's transactions, so they form no runs. The marker therefore says where its run began. |

**Tests.** `a_restore_gives_a_part_that_has_lost_its_marker_the_decision_that_another_shard_has`, `a_revived_coordinator_gives_its_own_part_the_decision_that_another_shard_has`
and `test_a_restore_keeps_a_transaction_whose_records_and_commit_are_all_in_the_bucket`. The simulator now demands one outcome for all that is left of a transaction.

**Cost.** A shard logs about 40 bytes more for each commit that another shard coordinates. A lost coordinator's parts stay open until every shard has a leader.
While some shard does not seal, an id that aborts often has to wait, once the runs take a 64th of `log.capacity`.

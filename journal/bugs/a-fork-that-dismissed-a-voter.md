# A fork told a true voter that it was none

**How it showed.** On a busy machine, `test_its_fork_stops_too_if_the_cluster_grew_by_taking_the_retired_brokers_back[36]` waited in vain for the cluster to be whole. It then hung in 5 of 32 runs.
The fork had stopped, as it should. But one of the two true voters had the fork's terms in both its logs, and its disk counted as lost. With the fork's disk wiped, that was a lost majority, and the status advised a revival.

**Cause.** [A fork whose catalog is checkpointed](the-last-survivor.md#it-takes-the-retired-brokers-back) knows the cluster by how far a retired broker has applied its log.
By reading, a broker's first heartbeat can leave before it has applied any. That showed no fork, but counted as heard, so the fork's catalog answered the broker's request to rejoin: it was no voter.
A shard did not keep retired brokers out at all. The broker took a learner's unregistered disk id, as it must on such an answer.

**Fix.** While a disk may be a fork, it ignores the heartbeat of a retired broker of its own incarnation that takes itself for a voter, unless that shows the fork. And its shards with one voter ignore every retired broker.

**Tests.** `a_disk_that_runs_alone_answers_no_retired_broker_that_takes_itself_for_a_voter` holds the catalog's part. The shard's part has only the system test above, which is unchanged.
Under like load that hung in none of 72 runs with the fix, and in 2 of 27 with the build of 964a6ff3.

**Cost.** A single broker that has restarted does not tell a broker which was retired while it was away. That one serves nobody meanwhile, and is heard again after `weir drain --undo`. No format changes.

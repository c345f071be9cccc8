# A fork that met an empty disk first passed for the cluster

**How it showed.** A single broker's old disk ran alone, with the bucket down, and a new or wiped broker joined it. When the others came back it never said "old disk", and went on leading.
And a fork that had crashed once went on taking records after the bucket was back.

**Cause.** A fork is known only while it is its catalog's sole voter, and any empty disk could end that. And after a crash the disk has its mark, so the archive was not asked. But the mark shows only that the disk is as the fork left it.

**Fix.** A disk that may have run alone asks the archive at every start, and takes in no new broker until that has nothing newer. The status says that they wait.

**Tests.** `test_a_fork_that_first_meets_an_empty_disk_harms_nobody`, `test_a_fork_that_has_crashed_since_still_stops_when_it_hears_the_bucket`, `test_a_single_broker_that_restarted_during_an_outage_grows_once_that_is_over`.

**Cost.** A single broker that was restarted during an outage of the bucket cannot grow until that is over. One that crashed makes a LIST at its start, for which no client waits.

# A fork with a damaged catalog was not stopped

**How it showed.** A single broker's old disk had run alone, and one bit of its catalog's checkpoint was flipped. It never said "old disk". The others' catalog stayed down, and the status advised a revival.

**Cause.** Two conditions failed. An incomplete log did not count as a sole voter's, since it may be the start of a copy. And only the checkpoint says that the cluster was founded with one broker.

**Fix.** A fork is ruled out whenever the disk's catalog has other voters, or none, or was founded with several brokers. So an empty disk that begins to copy is no fork, and what is stored can be believed whatever the damage.

**Test.** `test_a_fork_whose_checkpoint_is_damaged_harms_nobody`.

**Cost.** None. A damaged disk from before cluster version 4 has stored nothing, and is not stopped.

# A shard's revival was refused during an election of the catalog

**How it showed.** The guide's test failed once on a busy machine. It revives the catalog and then some shards, and the second command ended with "the catalog has no leader, and comes first".
Nothing was lost, and the same command would have worked a moment later.

**Cause.** A revived catalog takes in its voters, and its survivor hands on the lead if it is not to be one of them. `weir revive --shard` waited out an election of the shard, but gave up at once on a catalog with no leader.

**Fix.** It waits for the catalog too, for the same ten seconds. A dry run does not wait if the status has advice for the catalog, since it can do without that.

**Test.** `test_a_shards_revival_waits_out_an_election_of_the_catalog`.

**Cost.** If the catalog is really lost, the refusal comes ten seconds later.

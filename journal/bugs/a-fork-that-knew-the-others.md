# An old disk that knew the others as learners ran alone unnoticed

**How it showed.** A single broker's disk was copied after two more had registered, and before they voted. It was put back while they and the bucket were down, and ran alone. When they came back it did not stop, nothing was reported, and a client was told that a partition of 1,000 records ended at 103.

**Cause.** A sole voter without a proof waited only for the voters that its catalog wanted. And a fork is known by voters that it has never heard of, of which there were none.

**Fix.** It waits for the catalog's learners too, which are all registered brokers. It takes them from its log as well, since what it has applied may be older.

**Test.** `test_a_disk_from_when_the_others_had_joined_but_did_not_vote_waits_for_them`.

**Cost.** A catalog's only voter that loses power waits for every registered broker, or for `weir vouch`. That is just after a second broker has joined, or after a revival with one survivor.
A shard's only voter likewise waits for a replica that it was adding. A second broker [is a learner before it registers](growth-that-the-archive-did-not-know-of.md).

# A crash cost a new shard's replica its vote

**How it showed.** One broker of three hung as shards were added. Another crashed, and was back at once with its mark. The new shards had no leader until the first returned (P9).

**Cause.** A seed is written before it is claimed. So a process that found one could not tell whether the grant had been for it, or for another disk that had since voted. It started mute, and a mute replica needs every other voter.

**Fix.** There are two moments to cover.

- After the grant, the replica first writes a vote for itself in the seed's term, which has no election. From then on it is a log like any other.
- Before that, the seed carries the boot id of the process that wrote it. The claim names that id, and the catalog keeps it. A seed that has its mark, and that the catalog names, starts with a vote.

A seed without its mark may be a copy from before the grant. It starts mute, and if it has yet to be claimed it is written again under a new name.
One with its mark keeps its name, since the earlier process's claim may still be on its way.

At first a clean stop between the claim and the grant still cost the vote, since seeds were denied its proof. Now the proof stands in for the mark, if the catalog names the seed:
`a_seed_that_was_granted_votes_after_a_clean_stop_and_no_other_does`.

**Tests.** `test_a_new_shard_needs_only_a_majority_after_a_crash`, `a_seed_that_was_granted_votes_after_a_crash_but_not_without_its_mark`,
`a_seed_that_the_grant_does_not_name_rejoins_before_it_votes`, `a_seed_keeps_its_name_through_a_crash_and_gets_a_new_one_without_its_mark`.

**Cost.** A field in the log's manifest, in the claim and in the catalog, from cluster version 4.

# Revocations for everybody held each other up until an upgrade was finished

**How it showed.** Three brokers of the new build, still at cluster version 3. A user other than `admin` sent one request with 300 denials on topics for `User:*`, and then one that removed them.
Each took 25 s, and 99 of its changes failed with 41 and "the catalog's brokers have no majority", though all were well. 6cdd8af5 needed a tenth of a second, and so does version 4.

**Cause.** The catalog's leader [drops a change that a revocation of its user has overtaken](a-deleted-user-during-an-upgrade.md), and one for `User:*` counts for every user.
So each of those changes dropped the ones behind it, and their broker sent them again only after 250 ms.

**Fix.** A change of users or ACLs needs Alter on the cluster and nothing else, and no ACL on topics or groups bears on that. So a revocation that touches only those no longer drops one (`catalog_copy/guard.rs`).
The two requests take a tenth of a second again.

**An attempt that failed.** A broker sent its changes again as soon as it had applied a revocation that overtook them. That cured every kind, in 1.3 s, but left no gap between one revocation and the next.
A user who kept sending denials to the catalog's leader, on 4 or 16 connections, then kept another user from deleting it through another broker: three of four tries timed out after 25 s.
Without the attempt, such floods put the deletion off by at most 4.5 s. Only `admin` is spared, and a cluster need not have one.

**Cost.** A stream of such denials no longer pauses, so it can hold up others' changes of topics for as long as it lasts. That is a known issue.
Under a flood on 4 or 16 connections, a creation through another broker timed out after 8 s in three of eight tries. Before the fix, the slowest of six took 1.5 s.
A removal of ACLs that names no user begins with a barrier, which is dropped likewise. Under those floods it was refused with 41 in four of six tries, and in three of six before the fix.
The stream does not hold up the deletion of its sender, a denial, or a removal that names the user.
The fix stays, since the old bug needed only one ordinary request, and this one needs a flood by a user who could deny those changes outright to all but super users. No format has changed.

**What is left.** Until the upgrade is finished, revocations for `User:*` on the cluster, and removals for it that name no kind of resource, still drop the changes behind them. That is a known issue.

**Tests.** `many_revocations_on_topics_do_not_hold_each_other_up` and `only_a_change_of_access_passes_a_revocation_and_only_one_that_spares_the_cluster`.
`nor_do_revocations_that_may_bear_on_the_cluster` and `nor_does_a_stream_of_them_hold_up_the_creation_of_a_topic` are expected to fail.

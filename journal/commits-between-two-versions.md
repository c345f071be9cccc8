# Commits between two cluster versions diverged in silence

**How it showed.** One broker of a cluster of b7e932d6 was upgraded. It had other replicas for half of the shards than its peers, and said that all was well. `weir verify` and `weir restore` could not read that cluster's archive.

**Cause.** Versions 2 and 3 were filled commit by commit, and each of those builds founded clusters at the unfinished version. Three later commits changed what a command does under the same number:
where shards are placed, which topic settings are taken, and the epochs of a partition that skips offsets.

**Fix.** Every broker registers its commit in the catalog, so the log says who applied it. `catalog/early_builds.rs` lists those commits, and leaves each of the three rules out for as long as *most* brokers are of builds that lack it.
"Any" would be wrong: a dead broker's registration would make this build differ from the finished ones that run beside it.

That reads their logs and archives, but they still cannot read ours: compressed entries, for one. So a rolling upgrade from them is refused by name, at the greeting (`broker/peers/early_builds.rs`), and all brokers are upgraded at once.
The greeting now names its build, since the catalog still has the old one just after such a restart.

**What is left.** A build without git's history says "unknown commit", and is taken for a finished one, since it says nothing else of itself: `test_an_early_build_that_does_not_know_its_commit_is_refused_too` is expected to fail.
To refuse every such peer that knows no later version than the cluster's was tried. That test then passed, but a nameless build of 6cdd8af5, which is finished, could no longer be upgraded broker by broker either. It was not kept.
No rule about the peer can do better. The finished 6bf905bd and its early parent differ only in how a command is applied, so without their names they greet and register alike.
Five commits could be set to compress entries with LZ4. Those are not read, which is why nothing may be unsealed at the upgrade.

**Cost.** One field in the greeting, which older builds ignore. A cluster of an early build is down for its upgrade.

**Test.** `tests/upgrading/test_commits_between_versions.py`.

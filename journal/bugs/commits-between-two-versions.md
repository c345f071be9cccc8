# Commits between two cluster versions diverged in silence

**How it showed.** One broker of a cluster of b7e932d6 was upgraded. It had other replicas for half of the shards than its peers, and said that all was well. `weir verify` and `weir restore` could not read that cluster's archive.

**Cause.** Versions 2 and 3 were filled commit by commit, and each of those builds founded clusters at the unfinished version. Three later commits changed what a command does under the same number:
where shards are placed, which topic settings are taken, and the epochs of a partition that skips offsets.

**Fix.** Every broker registers its commit in the catalog, so the log says who applied it. `catalog/early_builds.rs` lists those commits, and leaves each of the three rules out for as long as *most* brokers are of builds that lack it.
"Any" would be wrong: a dead broker's registration would make this build differ from the finished ones that run beside it.

That reads their logs and archives, but they still cannot read ours: compressed entries, for one. So a rolling upgrade from them is refused by name, at the greeting (`broker/peers/early_builds.rs`), and all brokers are upgraded at once.
The greeting now names its build, since the catalog still has the old one just after such a restart.

**Builds without a name.** One without git's history said "unknown commit", and was taken for a finished one: `test_an_early_build_that_does_not_know_its_commit_is_refused_too`.
Such a peer is now refused in a cluster of version 2 or 4, if it knows no later one. For version 4 that is exact, since a nameless build now says "no commit". For version 2 it also refuses 24 finished commits, if they are nameless.
Those are upgraded all at once, or are first built again with `WEIR_COMMIT` set.

**What is left.** In version 3 it is not refused: `a_nameless_early_build_of_version_3_is_refused_too` is expected to fail. To refuse it was tried, but a nameless build of 6cdd8af5, as `deploy/Dockerfile` makes one, could then not be upgraded broker by broker.
That is the usual upgrade, while the harm takes one of 15 commits and a disaster. No rule about the peer can do better: from the last of those, a1dfc3d5, to 6cdd8af5 no message between brokers changed, but for those of groups.
And a nameless build's log is read by the finished rules in any version, since nothing in it says which were applied.
Five commits could be set to compress entries with LZ4. Those are not read, which is why nothing may be unsealed at the upgrade.

**Cost.** One field in the greeting, which older builds ignore. A cluster of an early build is down for its upgrade.

**Test.** `tests/upgrading/test_commits_between_versions.py`.

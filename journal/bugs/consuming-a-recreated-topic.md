# Consuming a topic that was created again

**How it showed.** `weir consume --follow --group` was held up while its topic was deleted and created again. It skipped the new topic's first 100 records, and committed past them. A commit that waited for a slow pipe did the same.

**Cause.** It named its topic only by name, in fetches and in commits.

**Fix.** It fetches by id. OffsetCommit has no id in the versions that Weir serves, so `weir` sends it in a tagged field, and the broker refuses another. The command ends, and says why. `weir group advance` commits likewise.

**Test.** `tests/operating/test_client_commands.py`.

**Cost.** A tagged field, which an older broker ignores.

# Unreleased work was set aside

Commit 15a75168 keeps work on compaction, rewinding, identities and speed. It never passed CI, and it changes cluster version 5, which is released. Commit a526598c returns the tree to 3e6cb107, and can be reverted.

None of its fixes has been taken yet. Its changelog and its known issues list the candidates.

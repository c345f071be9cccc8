# A fork overwrote the logs of a cluster whose catalog had been revived

**How it showed.** A single broker's old disk had run alone. The other brokers revived the catalog, and then it came back. It led its shard in a higher term, and both others installed its log over their own, which had 900 acknowledged records more. Nothing was reported.

**Cause.** It looked for a fork only in heartbeats of its own catalog's incarnation. A newer one made it drop its catalog, and with that the only sign that it had been a sole voter. Its shards' logs stayed.

**Fix.** A disk that may have run alone also stops when a stranger names a newer incarnation. One that has stopped keeps its catalog.

**Test.** `test_a_fork_that_comes_back_after_the_catalog_was_revived_harms_nobody`.

**Cost.** Such a disk has to be wiped, as it would without the revival.

# A catalog that no disk could read

**How it showed.** The catalog's checkpoint was damaged on every disk that was left. Or its survivor was lost just after a revival, when the others had dropped the old log and not yet copied the new.
The shards' logs were whole, but `weir revive --catalog` refused, and a restore gave up their records.

**Cause.** A revival needed a broker with a catalog, though the archive has one. Without it a broker could not tell whose archive is its own, nor compare its bucket with the others'.

**Fix.** Each disk now names its cluster and generation. While anybody is reviving the catalog, a broker that has none reads the archive's, and holds it in memory if it is of that lineage.
The revival then goes as any other does. The status advises it once no broker that is up has a catalog, and some have logs. It first names any voter that is down.

**Test.** `test_the_shards_records_outlive_the_catalogs_checkpoint`, and `test_a_survivor_that_is_lost_before_anybody_has_copied_its_catalog_costs_no_record`.

**Cost.** It waits for cluster version 4, from which disks name their cluster. Changes that were not archived are lost, as in any revival whose survivor lacks them.

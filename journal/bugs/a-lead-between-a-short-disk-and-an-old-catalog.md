# A lead swung between a short disk and an old copy of the catalog

**How it showed.** The catalog was down, and the only replica of a shard with a current copy was short of disk. The shard had 38 elections a second.

**Cause.** A leader whose copy is too old [hands over to the newest](a-coordinator-behind-the-catalog.md). That one handed back for its disk.

**Fix.** It hands over only to a replica that is fit to keep the lead, as when a lead goes home.

**Cost.** If there is none, the shard takes records, and its groups wait for the catalog.

**Test.** `test_the_lead_comes_to_rest_though_the_newer_catalog_is_on_a_short_disk`, which needs the right to mount.

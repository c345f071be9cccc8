# A restore that was taken for a growth

The independent testers of the operator's tools and of earlier leads found it. After a restore, a group's offset went 0, 10, 0 as the lead changed,
or the group was not taken back as the report had said.

**Cause.** Each replica asks its own catalog whether its seed comes from before a restore. The catalog took `grown_at` to mean that `weir grow` had begun the generation.
But once a catalog has been revived, every new broker sets that field. So the answer changed when a fourth broker joined.

**Fix.** From cluster version 6 the catalog records how its generation began, in a field that no later command changes. The simulator now compares the seeds that replicas make.

**Other options.** A first draft guessed from the fields that version 5 has. It took some real growths for restores, and old and new builds would have made different seeds.
Recording the answer in each seed would still have asked the old question at a later revival.

**Test.** `a_broker_that_joins_a_revived_and_restored_catalog_does_not_make_its_restore_a_growth`.

**Cost.** A bucket of version 5 is restored by the old rule. There, start extra brokers only once every shard has sealed after `weir resume`.

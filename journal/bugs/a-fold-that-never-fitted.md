# A shard with 400,000 partitions never folded its index

**Who found it.** The tester of aging.

**How it showed.** The catalog's leader uploaded the same index object of 35 MiB on every turn, in an idle cluster, and the status said nothing.

**Cause.** A fold carries a row for each partition, but had only the 8 MiB that ordinary commands have in the archive's backlog. So had a step of erasure or regrouping. The refusal was taken for a lost race.

**Fix.** From cluster version 8 they share the 48 MiB that seals have for rows. The backlog notes which commands are charged there, so that they crowd out no user's change. A fold that finds no room raises an alarm.

**What is left.** Until `weir upgrade finish`, such a fold is still refused and uploaded again. The uploads go once it is recorded.

**Test.** `a_root_with_a_row_for_each_of_a_million_partitions_is_recorded_and_crowds_out_no_change`.

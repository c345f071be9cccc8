# A restore from a copy obeyed another cluster

**How it showed.** The archive held a late segment of the cluster that had the prefix before, which deleted a topic. A plain restore failed, and pointed to `--skip-missing`. That emptied this cluster's topic of the same name. With a late snapshot, it restored the other cluster in place of this one.

**Cause.** Segments beyond a gap are not replayed, so nothing asked whose they were. Nor did anything ask that of a snapshot.

**Fix.** `--skip-missing` refuses an object whose cluster is not the one that founded the archive, and names it. Once it is removed, nothing needs skipping.
To pass over it in a plain restore would not be safe: the search for running brokers goes by the newest segment, and the restored cluster would stop sealing at that number.

**Test.** `a_late_object_of_another_cluster_is_named_and_nothing_of_it_is_restored`.

**Cost.** Two more reads.

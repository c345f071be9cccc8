# Objects that were deleted on purpose were called missing

**How it showed.** The status said "is missing from the bucket; put it back" for a minute, while `weir verify` found nothing wrong. Cold reads, retention, deletion and the search for orphans all said it.

**Cause.** A read goes by the catalog that it began with. Retention or a trim can delete its object meanwhile, and a broker that is cut off from the catalog does not hear of that at all. Every "not found" was taken for a loss.

**Fix.** One rule serves every reader (`archive/maintenance/absence.rs`). After the "not found", the broker sends a barrier through the catalog, and looks the key up in that catalog's index.
The object is missing only if it holds or indexes a record that has not been released. Asking by key, and not by the reader's offset, also catches an object whose other partitions are still needed.
Cold reads keep their last 64 failures, so that one which was overtaken does not hide a real one.

A broker that gets no answer still raises an alarm, at once if it knows of no leader. It says that the object was not found, and that it cannot tell why.
So does a replica that does not find its checkpoint or seed, which a later seal may have replaced.

**Cost.** One entry in the catalog's log for each such object, and a GET for each level of the index above it. The cold reader is looked at every 250 ms and no longer every 500, which makes up for that.

**Test.** `tests/observing/test_troubles.py`, `a_replica_does_not_call_a_checkpoint_lost_that_it_does_not_find`, and `an_object_is_called_missing_only_while_a_current_catalog_needs_it`.

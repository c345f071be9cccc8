# An endpoint that led to another store for seconds lost records

**Who found it.** The independent tester of sealing.

**How it showed.** A proxy led to an empty store or a copy for four seconds. The seals of that time went there, and every log dropped their records.

**Cause.** Nothing tied a seal to the store that took its PUTs, and a create-only PUT succeeds in an empty store too.

**Fix.** The catalog's leader finds the archive's last segment, and then each seal's objects. Only then does it write the next segment, which it must see beside the one before. A fold's index object is looked for likewise.
A shard's leader whose seal has waited for 10 s looks for the objects too, and uploads the range again under the same keys. It writes only bytes whose checksums the catalog has.

The first attempt left out the first look. It found the objects in the empty store, and archived them in the right one once the endpoint had returned.
The simulator then found that a cluster which had been restored from kept putting back what its successor deleted as orphans. It no longer looks.
A whole copy still deceives the catalog's leader, if its own endpoint leads there. Only another broker could tell it, and that takes a new exchange for each segment.

**Cost.** A listing for each seal, and two for each segment of the archive. A range is sealed four round trips after it is recorded, where it took one.
At 400 ms a request, that pushed a seal past the 2 s of a move's freeze, and no move ended. So a freeze that follows a failed one may last up to 20 s.

**Tests.** `test_a_partition_moves_over_a_slow_bucket`, `test_what_was_uploaded_to_another_store_is_uploaded_again`, `a_running_leader_archives_no_seal_in_a_store_that_lacks_its_objects_or_the_archive`.

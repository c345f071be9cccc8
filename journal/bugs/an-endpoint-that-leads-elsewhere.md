# An endpoint that led to another store for seconds lost records

**Who found it.** The independent tester of sealing.

**How it showed.** A proxy led to an empty store or a copy for four seconds. The seals of that time went there, and every log dropped their records.

**Cause.** Nothing tied a seal to the store that took its PUTs, and a create-only PUT succeeds in an empty store too.

**Fix.** The catalog's leader finds the archive's last segment, and then each seal's objects. Only then does it write the next segment, which it must see beside the one before. A fold's index object is looked for likewise.
A shard's leader whose seal has waited for 10 s looks for the objects too, and uploads the range again under the same keys. It writes only bytes whose checksums the catalog has.

The first attempt left out the first look. It found the objects in the empty store, and archived them in the right one once the endpoint had returned.
The simulator then found that a cluster which had been restored from kept putting back what its successor deleted as orphans. It no longer looks.

The independent tester of this change found three things that it left.

- **A whole copy deceived the catalog's leader.** Only another broker can tell it. From cluster version 6 the leader announces each segment that it has written, and waits until another voter has read it in its own bucket.
  It looks for the objects after the PUT too, since the endpoint may return between a look and the PUT. If the leader and another voter have the copy at once, or no other has the bucket in reach, nobody can tell.
  A fold's object is looked for only after one more such segment (`no_fold_is_recorded_whose_object_went_to_a_copy_of_the_bucket`).
- **A range could not be uploaded again once a topic's settings had changed,** because those decide which records share an object. It is now laid out by the recorded seal.
- **A seal took four round trips after it was recorded,** where it had taken one. At 400 ms a request that outlasted a move's freeze of 2 s.
  The first two looks now run side by side. A freeze that follows a failed one could still last up to 20 s, until [a later fix](a-long-pause-over-a-slow-bucket.md). Three ways to keep every freeze to 2 s were built, and a second tester broke each:

  | attempt | result |
  |---|---|
  | No look before the PUT while a partition moves | The archive named objects of another store, so a plain restore was refused. |
  | A limit of 2 s for every freeze | At 700 ms a request, no move ended in 100 s. |
  | A setting for that limit | The default starved moves all the same. |

  An upload and a PUT must follow the freeze one after the other. So at a second a request, no such move can end within 2 s.

**Cost.** Two listings for each seal, and two listings and two GETs for each segment. A range is sealed three round trips after it is recorded.
A move's pause exceeds 2 s once every request takes about 500 ms. Before, moves kept to 2 s up to about 900 ms, and never ended beyond that.

**Tests.** `test_a_range_is_uploaded_again_though_one_of_its_topics_has_been_purged`, `test_a_partition_moves_over_a_slow_bucket`, `test_what_was_uploaded_to_another_store_is_uploaded_again`, `a_running_leader_archives_no_seal_in_a_store_that_lacks_its_objects_or_the_archive`.

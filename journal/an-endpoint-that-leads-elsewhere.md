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
- **A seal took four round trips after it was recorded,** where it had taken one. At 400 ms a request that outlasted a move's freeze of 2 s. Letting a second freeze last for 20 s broke a promise, and was undone.
  The looks now run side by side, and the one before the PUT is left out while a partition moves. No move can end within 2 s over a bucket that takes a second, so `balance.pause` lets the operator choose a longer pause.

**Cost.** Two listings for each seal, and two listings and two GETs for each segment. A range is sealed three round trips after it is recorded, or two during a move.
By default, moves wait while every request takes over 600 ms, where that limit was about 900 ms.

**Tests.** `however_slow_the_archive_is_a_move_pauses_producers_for_two_seconds_at_a_time`, `test_a_range_is_uploaded_again_though_one_of_its_topics_has_been_purged`, `test_a_partition_moves_over_a_slow_bucket`, `test_what_was_uploaded_to_another_store_is_uploaded_again`, `a_running_leader_archives_no_seal_in_a_store_that_lacks_its_objects_or_the_archive`.

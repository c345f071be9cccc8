# A partition that could not be compacted held up others, and rounds left their uploads

**Who found it.** The tester of aging found the refused round. The rest came from reading what follows an error, once [assertions had become errors](a-start-in-a-links-gap.md).

**How it showed.** An operator turned `compact` on, and off again during the first round. The records were then trimmed, and were still under `prefixes/` a day later.
In a test, a partition whose new records could not be compacted kept its neighbours' deleted values in the object that they shared, and each try added its uploads to the bucket.

**Cause.** A round's uploads stay until their partition has another revision, and nothing made one for 24 hours of one leader of the catalog.
A neighbour could move to a new object only by a whole round. And one partition that failed the check of its new prefix ended the job for all 32.

**Fix.** A partition that fails is tried again at once with only its old prefix, so that it moves and its own trims are erased. If that fails too, the job goes on without it.
A job then gives each such partition a revision that changes nothing, if it has uploaded for it. The search for old prefixes does the same at once for a partition that has no record for a round to write.

**What is left.** The upload of an interrupted round still waits for 24 hours of one leader if the topic stays compacted and no round becomes due.

**Cost.** A failed check repeats the job's work. A partition that keeps failing costs a command for each try.

**Tests.** `a_partition_that_cannot_be_compacted_holds_up_no_erasure_and_leaves_no_garbage` and `the_upload_of_an_interrupted_round_goes_once_no_round_can_follow`.

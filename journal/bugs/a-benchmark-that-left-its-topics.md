# `weir bench --delete-topics` deleted nothing

**How it showed.** The guide's test lacked its last ten records after the restore, on every quiet machine. It waits until the bucket has as many records as it wrote, and the benchmark's topic,
which should have gone, made up the number too soon. No sealed record was lost.

**Cause.** So that `weir topic delete` could name an id, the client began to speak version 6 of DeleteTopics. The benchmark shares that connection, and still filled the field of version 5,
which is left out in silence. It asked to delete no topic, and succeeded.

**Fix.** It fills the field of version 6.

**Test.** `test_the_guide_can_be_followed_from_its_first_command_to_its_last`, unchanged. It failed four times in four without the fix.

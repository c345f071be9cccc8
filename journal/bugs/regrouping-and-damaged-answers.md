# Some seconds of damaged answers made regrouping give up sound history

**Who found it.** The tester of aging.

**How it showed.** Half of the GETs had a flipped bit for 25 s. Afterwards half of the backlog stayed in shared objects for good, and nothing said so.

**Cause.** Four bad readings in a row counted as a damaged object, which regrouping passes over. Its place in the history only moves forward.

**Fix.** An object is passed over once it has failed for two minutes, in which the archive could be read and no further object began to fail. Index objects go the same way.

This adds a timer, since nothing but time and other reads tells damage on the way from damage in the bucket. Comparing the bad readings would not do, because a proxy can return the same wrong bytes.
Never giving up would let one object stop a shard's regrouping for as long as its records are kept.

**Cost.** Each object that is really damaged holds its shard's regrouping up for two minutes.

**Test.** `damaged_answers_make_regrouping_give_up_no_sound_history`.

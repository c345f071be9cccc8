# A deleted topic held up its shard's other retention

**Who found it.** [The design of the index](../tiered-index.md) admitted it, and had no test.

**How it showed.** A topic with a thousand ranges was deleted over a slow bucket. Another topic's expired objects stayed while that was being swept.

**Cause.** A sweep goes from old to new, and a deleted topic is due in every index object that it appears in.

**Fix.** While a deleted topic is being swept, every other step leaves it out. That step takes it for a live topic that starts where its sweep has got to, so it can only delete less.

**Test.** `a_deleted_topics_long_history_holds_up_no_other_topics_retention`.

**Cost.** The deleted topic's objects may take twice as long to go.

**What is left.** A live topic whose retention is cut by months still delays the deletion of the others' expired objects. No client can read those meanwhile.
[A start with a full log](../keeping-the-log-short.md) still reads all of it. Both only take time, and were not measured again.

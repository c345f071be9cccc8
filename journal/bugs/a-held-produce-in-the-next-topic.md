# A held produce was stored in the next topic of its name

**Who found it.** The independent tester who followed up the others' leads.

**How it showed.** A throttled producer timed out and closed. Its topic was deleted and created again, and its record appeared in the new one.

**Cause.** The name was looked up only after the wait, and [the hang-up was not seen](a-backlog-under-a-quota.md).

**Fix.** The produce goes at the hang-up. If its client stays, it is refused for a topic that has taken the name since the request was read.

**Cost.** None.

**Test.** `a_held_produce_does_not_go_to_the_next_topic_of_its_name`.

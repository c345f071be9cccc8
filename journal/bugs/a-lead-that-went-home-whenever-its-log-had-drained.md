# A lead went home whenever its log had drained

**Who found it.** The simulator, in [a check of the promises](../checks-of-the-promises.md#the-new-features-together).

**How it showed.** With nearly every disk short, a lead left its broker once the log was about 80% full, and went back as soon as it had drained, every few seconds.

**Cause.** A stand-in always handed back after 3 s, however often that had failed. A broker that does not lead can look fit for many reasons, and each had needed a guard of its own.

**Fix.** A hand-back that does not last for a minute doubles the wait for the next, up to a minute, whatever undid it (`shard-machine/hand_backs.rs`). A broker that has been down starts afresh.

**Cost.** A leader that stalls twice in a minute gets its lead back after 6 s the second time.

**Test.** `a_lead_that_keeps_coming_back_is_handed_back_ever_later`. The seed that showed it runs another way by now.

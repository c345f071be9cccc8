# A broker that came and went interrupted everybody's sealing

**How it showed.** In a unit test, after a reading of the code. Each time that a peer was heard again, a broker might not write until a GET had ended. Maintenance then began afresh, so a link
that failed every few seconds would let no long chore finish.

**Cause.** A broker seals only while it has [found the others' markers](two-confirmed-buckets.md), and forgot one as soon as it no longer heard its owner.

**Fix.** A marker that was found is remembered until its broker asks about another.

**Cost.** None. A peer's restart still begins maintenance afresh if it is confirmed before its marker is found.

**Test.** `a_peer_that_comes_and_goes_does_not_interrupt_writing`.

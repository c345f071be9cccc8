# After another broker's hiccup, a leader that kept stalling was never named

**Found by** the independent tester of moves and fetches.

**How it showed.** One broker hiccuped and recovered. Another then stood still for 80 ms in every second, and still led a minute later. Without the hiccup it lost its lead in 7 s.

**Cause.** While one verdict is on record, another takes six times the harm. For stalls the limit itself was raised sixfold too, from 2% of the time to 12%, so waiting did not help.

**Fix.** The higher limit holds only until the stalls have been over the usual one for 13 s on end. That adds a constant. To drop the higher limit instead would let one burst of stalls be a verdict, since a burst counts for six seconds.

**Test.** `a_broker_that_keeps_stalling_is_named_also_after_another_has_hiccuped`.

**Cost.** Noisy machines may see more verdicts. That was not measured.

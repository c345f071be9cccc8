# A seal that found no room waited until it was sent again

**Who found it.** The simulator, at f486a7a6: `weir-sim replay --reshaping --lopsided 464`.

**How it showed.** Two logs stayed three quarters full for a minute over a healthy bucket, and producers were held back.

**Cause.** The catalog's leader takes no seal while a sixteenth of its smallest quota waits for the archive. With a voter whose disk is full, that is a few seals. It dropped the next one, which was sent again only after a timeout. So the trace shows about three seals of a shard every 320 ms.

**Fix.** The leader keeps each shard's last such seal, and takes it as soon as there is room. The limit is the same.

**Cost.** The leader holds at most one more seal of each shard in memory.

**Test.** `every_promise_holds_through_hundreds_of_storms` (seed 318) and `a_majority_does_all_the_work_while_one_broker_stays_ill` were stuck at the same step without it.

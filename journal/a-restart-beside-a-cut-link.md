# A rolling restart went on beside a cut link

**Found by** the independent tester of upgrades.

**How it showed.** With a shard's two followers cut from each other, every gate passed, and stopping the leader took the shard down.

**Cause.** The gates went by who was in sync with the leader, and by whom the asked broker heard.

**Fix.** A log is not whole while two of its voters do not hear each other, which holds up `weir status --wait` and `/readyz?cluster`. A cut that lasts 10 s is a trouble. Plain `/readyz` still passes, since failing it would take two serving brokers out of service.

**Test.** `test_a_rolling_restart_is_held_up_by_a_cut_between_two_followers`.

**Cost.** A rolling restart waits until the link is mended.

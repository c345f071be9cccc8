# A rolling restart went on beside a cut link

**Found by** the independent tester of upgrades.

**How it showed.** With a shard's two followers cut from each other, every gate passed, and stopping the leader took the shard down.

**Cause.** The gates went by who was in sync with the leader, and by whom the asked broker heard.

**Fix.** A log is not whole while two of its voters do not hear each other, which holds up `weir status --wait` and `/readyz?cluster`. A cut that lasts 10 s is a trouble.
Plain `/readyz` was at first left alone, since failing it would take two serving brokers out of service. But one is enough to hold up a tool that waits for all. So it now fails at the end with the higher id,
once that reports the trouble, and unless the other end is out of sync and so unready already.

**Test.** `test_a_rolling_restart_is_held_up_by_a_cut_between_two_followers` and `test_some_broker_is_not_ready_beside_a_cut_between_two_followers`.

**Cost.** A rolling restart waits until the link is mended. One broker that still serves is unready meanwhile, as it always was beside a cut from its leader. Plain `/readyz` passes in a cut's first 10 s.

## Where an end of the cut led a shard

**Found by** the independent tester of that fix. With three shards on three brokers, plain `/readyz` still passed everywhere.

**Cause.** The higher end left it to the lower, which was out of sync. But that one heard no leader of the shard, and a log without a leader makes nobody unready.

**Fix.** That exception is gone. The end with more cuts speaks, or else the one with the higher id. So one badly connected broker does not make all its peers unready.

**Test.** `test_some_broker_is_not_ready_beside_a_cut_between_two_followers[3]`.

**Cost.** If the other end is unready for a reason of its own, both are.

## On a crowded machine

The tester's case failed once in a crowded run of a3d1acb5, and passed alone. That run's logs were not kept. Reading found two ways for a gate to pass, and each showed at the first attempt on a3d1acb5, beside a control that held.

**The restarted broker had not heard one end of the cut.** It knows of a cut only from the heartbeats of both ends, but it has the list of those in sync from the leader. So `/readyz?cluster` passed while one heartbeat was late. `weir status --wait` held, since it took that broker for down.
A log is now whole only if the asked broker hears all its voters. `test_a_restarted_broker_does_not_call_a_shard_whole_before_it_has_heard_every_voter` failed before.
The cost is that `/readyz?cluster` also fails at a broker that is cut from any voter, as `weir status --wait` already did.

**One end stood still for 2 s.** It then counted as down, so the cut's 10 s began again, and plain `/readyz` passed everywhere meanwhile. The other two gates held.
That is open, and `test_a_pause_at_one_end_of_a_cut_does_not_make_every_broker_ready` is expected to fail. A shorter wait would make a serving broker unready whenever a peer dies or returns.
To remember a cut that has lasted while its other end is down should cure it, but also changes when leads move. That was not built.

# `weir status --wait` held up a restart while the bucket was slow

**How it showed.** In two runs of twelve, `test_the_runbook_for_a_full_log_buys_time[slow]` waited in vain after a broker's restart. Every log was whole.
By the end, the leader's trouble was that it could not seal: "the bucket is unavailable … Connection timed out".

**Cause.** The gate took the bucket for slow only while every broker reached it. While anything is amiss, a broker is in reach only if a small PUT succeeds within 10 s,
and those queue behind the uploads. A trace of a failing run showed one follower out of reach for all 40 s, and the other by turns, with no trouble but "sealing is behind".
The timeout came second: after 30 s without progress the upload's connection is dropped, and the gate did not know that trouble.
Nor did it know that of a shard which the restarts have given room, and whose sealing is still behind.

**Fix.** Only the broker that is asked, which is the one that was restarted, must be in reach. Another that has lost the bucket reports that as a trouble, and so holds the gate.
A timeout, or a late seal of a log that has room, passes if every leader is troubled and a broker other than the restarted one finds the bucket slow: it leads, or it is out of reach.
A leader whose upload timed out must be in reach itself. So one whose [large PUTs alone fail](a-broker-whose-large-puts-fail.md) still holds the gate, unless it is the only leader and another broker was restarted.

**Test.** Those of `restart_gate.rs`, of which the three that pass a slow bucket failed before. The case above then passed 48 runs of 48.

**Cost.** A broker that was not restarted, and has only just lost the bucket, holds the gate only once it reports that, as in a cluster that is well.
One whose small PUTs starve for 25 s while another's succeed cannot be told from that, and holds the gate until one of them lands. With 10 s more between the restarts, that took 20 s in one run of twelve.

**A sole leader.** At first the second witness had to be another than the leader. With 12 s more before each gate, the only leader's uploads timed out while all small PUTs landed,
and the gate stayed shut for all 40 s in one run of seven, and for 38 s in another. `a_rolling_restart_passes_a_sole_leader_that_is_slow_and_was_not_restarted` shows it. Since the change, the longest wait in nine such runs was 18 s.
The cost is that a rollout of a bad proxy in a cluster with one leader is stopped only at that leader. It passed before too, until the first upload had timed out.

The local bucket was also made to serve capped PUTs in turn. No broker then stood aside, but waits of 20 s remained, and it would change the faults of other tests. It was not kept.

**An idle leader.** Beside a leader that had nothing to upload, timeouts still held the gate, and so they did on a sole leader that was itself restarted. The status was the same as behind a bad proxy.
From cluster version 4 it also says how each broker's [trial PUT](a-broker-whose-large-puts-fail.md) has fared. A leader's timeouts pass if the trials have failed at every broker that is in reach,
or if its own has landed and every other leader is troubled or idle. `a_rolling_restart_passes_uploads_that_time_out_beside_a_leader_with_nothing_to_upload` shows it, now with the trials in its status:
without them, that status is one which `a_rolling_restart_stops_at_a_broker_whose_large_puts_alone_fail` must refuse.
The gate opens only once the trials have ended, which for two that are swallowed in turn takes one to five minutes. A broker that falls out of reach meanwhile must make another after its pause, which can take ten more. A proxy that takes one large PUT and chokes on many passes, if no other leader is uploading.

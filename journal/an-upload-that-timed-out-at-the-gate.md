# `weir status --wait` held up a restart while the bucket was slow

**How it showed.** In two runs of twelve, `test_the_runbook_for_a_full_log_buys_time[slow]` waited in vain after a broker's restart. Every log was whole.
By the end, the leader's trouble was that it could not seal: "the bucket is unavailable … Connection timed out".

**Cause.** Only partly known, and by reading. While some broker reaches the bucket, `may_go_on` passes only sealing that is behind and throttling, so not an upload that has timed out.
But the gate was already shut before that. It also wants every broker to reach the bucket, and the small writes of one that has just restarted may wait behind the slow upload.

**Still open.** No fix has been tried. One must not pass a broker whose [large PUTs alone fail](a-broker-whose-large-puts-fail.md).

**Test.** That case, which is expected to fail at the gate, and nowhere else. It needs a companion that fails every time.

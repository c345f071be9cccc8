# `weir status --wait` held up a restart when a slow bucket timed an upload out

**How it showed.** In one run of five, `test_the_runbook_for_a_full_log_buys_time[slow]` waited in vain after the second broker's restart. Every log was whole,
and the only trouble was that the leader could not seal: "the bucket is unavailable … Connection timed out".

**Cause.** By reading: while every broker reaches the bucket, `may_go_on` passes only the troubles that `is_of_a_slow_bucket` knows, which are sealing that is behind and throttling.
Once the connection of a slow upload times out, the leader words the same trouble as an outage.
It does so too once the log has room again, as the messages of a second failure showed. The upload times out after about 45 s, so the runbook passes only if it is over by then.

**Still open.** No fix has been tried. To accept that wording may be enough, but it must not pass a broker whose [large PUTs alone fail](a-broker-whose-large-puts-fail.md).

**Test.** That case, which is expected to fail in this way only. It needs a companion that makes an upload time out every time.

# Regrouping stood still while the clocks disagreed

**How it showed.** Seed 691031 of the simulator, with `--wild bucketless`, was stuck before regrouping took another step. All three clocks disagreed, and the brokers knew no time.

**Cause.** A step waited for the time, which it needs only to pass over records that will soon expire.

**Fix.** Without a time nothing expires, so no record is taken to expire soon. The audit could have set the clocks right before this check. But [the promises](../../docs/promises.md) list what depends on the time of day, and regrouping is not among it, so the audit stays as it was.

**Test.** `history_is_regrouped_while_the_clocks_agree_on_no_time`. The seed passes too.

**Cost.** A broker that knows no time may copy records that expire soon after the clocks are set.

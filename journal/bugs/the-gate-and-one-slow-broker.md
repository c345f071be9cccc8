# A rolling restart went on past a broker that alone uploaded too slowly

**How it showed.** One broker was restarted with an endpoint behind a slow link. Its shard's log filled, and `weir status --wait` returned, so the next broker would have got that endpoint too.

**Cause.** [The wait passes a slow bucket](the-gate-in-an-outage.md), and took it for everybody's if every broker reached it. Small requests show that, and they got through.

**Fix.** Logs that are full because sealing is slow are passed only if most of the brokers that lead shards report one.

**Cost.** If a slow bucket has filled the logs of only a few leaders, the wait goes on, since nothing tells that from a fault of theirs. With one leader in all there is nobody to compare with, and it passes.

**Test.** `test_a_rolling_restart_stops_at_a_broker_that_alone_uploads_too_slowly`.

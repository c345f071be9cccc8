# Connections that were only reset passed for a lossy link

**How it showed.** All of one broker's connections were reset a few times, seconds apart, as by a proxy that reloads. The cluster was whole again at once, but that broker was not handed back its shard.

**Cause.** [A break counts against a link](entries-lost-on-a-link-with-heartbeats.md) only if the peer lacks entries. With the first connection that closed, the broker forgot that peer's leads, and who was in sync in them.
So the next peer seemed to lack those logs, and after three resets counted as cut for five minutes.

**Fix.** Only a log whose leader is heard says who lacks it.

**Test.** `test_a_broker_whose_connections_were_all_reset_again_and_again_leads_again`.

**Cost.** None.

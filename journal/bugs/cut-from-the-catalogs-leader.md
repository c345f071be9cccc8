# A shard that was cut off from the catalog's leader alone filled its log

**How it showed.** Of six brokers, the catalog's leader could not reach the three that held one shard. It went on leading, the shard sealed nothing, and its producers stopped.

**Cause.** Only the leader takes seals and sends the catalog's entries. It never asked whether another voter was better placed.

**Fix.** If it has for 10 s not [reached](commits-across-a-cut-link.md) a broker that a voter does, and that voter also reaches all that it does itself, it transfers its leadership (`node/node/housekeeping.rs`).
So after any one cut link, every broker follows the catalog again.

**Why it does not swing.** Each such transfer goes to a strictly larger set, and all brokers compare the same sets, since each reports its own. A unit test tries every way to cut the links of four brokers.
The catalog has no preferred leader. The other rules take its lead from a broker that limps, is stopping, or has a bad disk or bucket, and this one passes over those.

**Test.** `test_a_shard_drains_though_the_catalogs_leader_cannot_reach_it`. In the simulator, `the_catalogs_lead_goes_to_a_voter_that_reaches_every_broker` and `leads_come_to_rest_while_two_links_are_cut`.

**Cost.** One election of the catalog for a cut that lasts. It waits for cluster version 4. If each voter lacks some broker that the leader reaches, the lead stays.

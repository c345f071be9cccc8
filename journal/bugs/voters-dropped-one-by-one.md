# A drain left the catalog with a dead voter, or without a zone

**How it showed.** In the planner's model, after [the catalog was sized by the brokers that stay](drains-that-never-ended.md). One of seven brokers was drained while another was down. The catalog kept four voters, one of them down, or three in two zones, until that broker was back or replaced.

**Cause.** The draining voter was dropped with no successor. The other surplus one went only while all were in sync, and racks were evened only while every broker was steady and every log roomy.

**Fix.** A catalog with too many voters chooses the smaller set at once, from its voters and the spares: live ones first, and then by rack. Votes are spread however full the shards' logs are, since they take no room.

**Cost.** None. The log still adds a voter before it removes one.

**Tests.** `a_drain_leaves_the_catalog_three_live_voters_in_three_racks`, `a_rack_that_was_away_during_a_drain_gets_its_vote_back_however_full_the_logs_are`.

# A lead swung every 7 s while a broker was down

**How it showed.** Under steady traffic, beside a broker that was down or had the wrong bucket, one shard changed its leader eight times a minute for as long as that lasted.

**Cause.** The rule for load goes by who really leads, and the rule for even counts by the preferred leaders. To the second a stand-in looks idle, so each undid the other.

**Fix.** Counts are not evened while any shard has a stand-in. The planner's model now has stand-ins. In 22 of its 72 cases a shard changed its leader 30 to 119 times in ten minutes, and now none does so over ten times.

**Cost.** While a preferred leader does not lead, only load moves leads. Evening the counts also waits for each transfer before it plans the next.

**Tests.** `test_leads_come_to_rest_beside_a_broker_that_leads_nothing`, `leads_come_to_rest_beside_a_broker_that_takes_no_lead_for_another_reason`.

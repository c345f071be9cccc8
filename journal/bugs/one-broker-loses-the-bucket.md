# One broker lost its way to the bucket, and stopped every producer

**How it showed.** The way of the catalog's leader was cut, or answered 403. It kept its leads, nothing was archived, and every log filled.

**Cause.** Once a broker was confirmed, every error was taken for an outage.

**Fix.** The look for a roll call, every 4 s, now ends within 10 s, and includes a PUT while any broker has a trouble or is out of reach. A broker that is out of reach
while one and the same other stays in reach for 15 s stands aside, as one with a wrong bucket does. That is longer than brokers can differ about when an outage for all began or ended.
It comes back only by a success of its own. Every other rule that moves a lead passes over a replica that avoids leading, so none takes one back to it.

**Cost.** Its leads move after about 25 s. While anything is wrong, each broker makes a small PUT every 4 s. No format changed.

**Test.** `tests/history/test_bucket_outages.py`. The simulator has the illness `NoBucket`, and the stories
`sealing_goes_on_while_one_running_broker_has_lost_the_bucket` and `no_lead_moves_when_the_bucket_is_down_for_all`.

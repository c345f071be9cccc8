# KafkaJS kept to a follower that refused it

**How it showed.** With `rackId`, KafkaJS read nothing for five minutes once its follower was cut off.

**Cause.** It keeps its preferred replica after error 6, whichever replica the error names.

**Fix.** It is not sent to followers. It is known by Fetch v11 with neither a name nor a session.

**Tests.** `test_a_consumer_leaves_a_follower_that_is_cut_off`, `kafkajs_is_not_sent_to_a_follower`. The protocol's test of redirects now asks for a session in v11, so as not to be taken for KafkaJS.

**Cost.** KafkaJS reads from leaders, across zones.

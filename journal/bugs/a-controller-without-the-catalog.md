# Admin clients were sent to a broker that could not reach the catalog

**How it showed.** Broker 0 was cut off from the catalog's leader, or heard nobody. Admin clients got NOT_CONTROLLER for good, though two other brokers would have served them.

**Cause.** Metadata named as controller the lowest id that was ready, whether or not it reached the catalog.

**Fix.** It names the lowest that does. A broker that is cut off from all, and sees a majority of the catalog's voters listening for clients, names one of those. If nobody reaches the catalog, the choice is the old one.

**Test.** `test_topics_can_be_created_while_one_broker_is_out_of_touch`.

**Cost.** The controller may change for a moment while the catalog elects a leader. Any broker serves admin calls, so no client is refused for that.

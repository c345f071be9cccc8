# A pause of one broker shut a user out of all

**Who found it.** Three independent testers: of bug reports, of the record of requests, and of leads.

**How it showed.** With `request_percentage=5`, a pause of 3 s stopped the user for a minute at every broker. A wait for new ACLs did the same.

**Cause.** That quota goes by the clock, and its debt had no bound. A connection that waited for new ACLs was also charged for all its idle time, again at each look.

**Fix.** The debt is a second at most, as in Kafka, also after other brokers' reports. A turn's start is noted before that wait.

**Cost.** A user whose requests each cost more than a second of its quota gets one through in each second, on each connection.

**Test.** `a_quota_on_time_holds_a_request_for_a_second_at_most_at_any_broker`.

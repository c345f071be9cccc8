# An unreachable provider's keys were trusted for ever

**Who found it.** A review of the documents at 9356b53c.

**How it showed.** A key that the provider had withdrawn stayed good for as long as a broker could not reach the provider. A file of keys had no limit, and one of 50 MB took 450 MB to refuse.

**Fix.** Keys are good for a day after the fetch that gave them. That is a new threshold, since nothing else can tell an outage from a thief who blocks the way. A file has the limit of a provider's answer.

**Tests.** `a_providers_keys_outlast_its_outage_by_a_day_and_no_longer`, and the end of `test_a_providers_keys_may_come_from_a_file_and_the_user_from_any_claim`.

**What remains.** A broker that restarts during the outage still has no keys. It fails closed, and storing them would need a new format.

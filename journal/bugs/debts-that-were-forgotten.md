# A quota's debt was forgotten in three ways

**Who found it.** The independent testers of guards and of leads.

**How it showed.** Beside 10,000 clients, a producer that reconnected had no quota. Beside 3,000 busy ones, a quota counted for each broker. And a new quota for one client id forgave its user's debt.

**Cause.** A debt went with its last account. A report took the first 2,000 quotas, which were always the same. An account that left a shared quota cleared it, to release its own requests.

**Fix.** A quota is kept for as long as it is in debt. A report takes the quotas that are furthest behind. A waiting request looks whether the quota is still its own, and nothing is cleared.

**Cost.** The quotas that are due for a report are sorted ten times a second.

**Test.** `a_debt_outlives_its_clients_account`, `a_debt_is_reported_beside_more_busy_clients_than_one_report_holds`, `a_client_id_that_gets_its_own_quota_leaves_its_users_debt_as_it_was`.

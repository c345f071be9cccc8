# A quota's credit delayed clients that had not taken it

**Who found it.** The independent tester of [the fix that brought in credit](a-backlog-under-a-quota.md).

**How it showed.** Beside four flooding librdkafka producers, clients that obey `throttle_time_ms` took 40 s for each record, and their transactions timed out.
And when a quota was lowered to a tenth just after a burst, its user was shut out for five minutes.

**Cause.** A response named the whole debt, including the 30 s for which no request is held. And that debt was kept in bytes when the rate changed.

**Fix.** A producer is told how long its next request would be held. A lower rate shrinks the debt in proportion.

**Cost.** Clients that obey can use the credit too. Lowering a quota forgives some bytes.

**Tests.** `a_debt_awaits_its_client_at_a_broker_that_has_never_seen_it`, `a_debt_takes_no_longer_to_pay_once_its_quota_is_lowered`.

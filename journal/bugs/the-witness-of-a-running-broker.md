# A running broker's witness was removed

**How it showed.** In a review of why witnesses pile up in `/dev/shm`. A broker has one page there for good, so only tests made many. But a new broker removed any witness that was an hour old and whose mark it could not see,
also that of an idle broker in another container. That one's next start was then a rejoin.

**Cause.** Age alone stood for the end of its broker.

**Fix.** A witness that is locked stays. The system tests remove those of their clusters.

**Test.** `an_old_witness_is_removed_once_its_mark_is_gone_and_its_broker_has_ended`.

**Cost.** None.

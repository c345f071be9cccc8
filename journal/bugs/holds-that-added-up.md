# A quota's holds added up beyond a client's timeout

**Who found it.** A reader of [the quotas' design](a-quota-that-only-delays.md).

**How it showed.** In tests of the Kafka layer, five produces of 3 MB that were sent together took 45 s, though their timeout was 30 s.
And a fetch that had been held for 4 s then waited for its whole `fetch.max.wait.ms`. kafka-go allows a fetch only a little more than that.

**Cause.** A connection was held anew after 4 MB, which took every request to be of a megabyte at most. A fetch's own wait began only after its hold.

**Fix.** Five requests share one hold whatever their size. A fetch's hold counts as part of its wait.

**Tests.** `five_produces_share_one_hold_however_large_they_are`, `the_hold_of_a_fetch_counts_as_part_of_the_wait_that_it_asked_for`.

**Cost.** A producer far above its quota whose requests exceed a megabyte gets five of them through in each hold, and not 5 MB.

**What is left.** A hold can outlast a transaction's timeout, and its producer is then fenced. `test_a_quota_holds_no_write_beyond_its_transactions_timeout` is expected to fail. These cures were reasoned about, and none was built:

| cure | why not |
|---|---|
| Hold a transaction's writes for a second or two only. | Transactional producers would beat the rate much sooner, and several writes still add up. |
| Stop the transaction's clock while it is held. | An open transaction holds back readers, so one user's quota would delay another. |
| Hold a write for half of the time that its transaction has left. | The broker that holds it does not know that time. And a client chooses its own timeout, so a short one would free it of its quota. |
| Hold only the request that opens a transaction. | A producer could then write at any rate for 15 minutes. |

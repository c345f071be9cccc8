# A batch that a full log refused was overtaken on a slow link

**How it showed.** The bucket was down and the log nearly full. An idempotent librdkafka producer sent 760 KB and then 290 KB, at 256 kbit/s. Both were reported as delivered, and only the second was stored.

**Cause.** An unknown producer begins at the lowest batch that the ledger sees twice, and the ledger never sees one that is refused for want of room. The leader held back those behind it for only 5 s.
The second batch came later, twice, and was stored. librdkafka concluded that the first was stored too. The table of refusals was also emptied in silence when it was full.

**Fix.** Rounds count, and not seconds. What follows a refused batch is held back until its producer has gone back twice without sending that batch. Once would not do, since an abandoned connection can
deliver one more copy. The simulator then showed that no count is enough by itself, since a client may abandon many connections. So the refused batch must also have stayed away for two minutes.
When the leader empties its table, its next entry says so, and every replica counts all attempts afresh.

**Test.** `test_a_batch_that_a_full_log_refused_is_not_overtaken`, in `tests/clients/test_slow_uplinks.py`. The simulator now has slow uplinks (`--slow-uplinks`), and its librdkafka draws the same conclusion:
`no_batch_on_a_slow_uplink_overtakes_one_that_a_filling_log_refused`.

**Cost.** A producer that gives up a refused batch and keeps its epoch is asked to retry for two minutes before it hears of the gap. The entry's flag needs cluster version 4. The rest does not.

# After a power cut, shards waited for a retired broker

**How it showed.** `weir drain` said that a broker could be switched off, and every machine lost power at once. Two shards then had no leader, with all three of their voters up.

**Cause.** A restart that cannot prove its disk current asks every voter, and the former ones too unless some disk shows the change as committed. That is only in the commit hint, which was written up to 0.2 s after the leader had reported the change.

**Fix.** A replica writes the hint at once when its voters have changed. A leader reports a former voter as a member until that write is durable, and the catalog's leader retires none before its own is.

**Cost.** One small write for each change of voters.

**Test.** `test_a_power_cut_after_a_drain_does_not_need_the_retired_broker`.

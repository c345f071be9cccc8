# A connection that was stuck behind a proxy was never replaced

**How it showed.** Brokers met through proxies, which stopped delivering on the connections that they had. New ones would have worked, but nobody dialled, and no log had a leader.

**Cause.** Only an error of the socket ended a connection, and a proxy goes on acknowledging what it cannot deliver.

**Fix.** The receiver writes a byte back, at most twice a second, while it reads any. The dialler writes an empty frame after each second without such a *receipt*, and dials again after eleven (`broker/peers/receipts.rs`).
Each connection is watched by itself, so one stuck lane is found too. Any byte earns a receipt, so a slow link is not given up.

**Test.** `test_a_connection_on_which_nothing_arrives_is_replaced`, and `a_connection_is_given_up_when_it_is_stuck_and_not_while_it_crawls`.

**Cost.** A few bytes a second on each connection. Connections to a broker that is paused for over 11 s are made anew.
It waits for cluster version 4. Brokers connect before they know the version, so each end begins in mid-connection, once it has heard of it.

# Two brokers' ids looked alike to a producer's row

**Found by** the author of [writing in one's own zone](../producing-in-ones-own-zone.md), who left it as a limit in the manual. It was never shown on real processes.

**Cause.** A row notes which broker a batch came by in ten bits. If a producer moved between replicas whose ids are 1,023 apart, the row missed the move, and could refuse a retry as out of order.

**Fix.** Such a follower is not named as the leader. Its zone's clients use the true one.

**Cost.** Those clients' bytes cross zones. To refuse such ids instead would have stopped clusters that have them.

**Test.** `no_follower_stands_in_whose_id_a_producers_row_could_take_for_another_replicas`.

# One full disk made ranges so small that sealing fell behind

**Who found it.** The simulator, when a change to deletion gave a seed another course. About one seed in fifteen of that story failed, with that change and without.

**How it showed.** One broker's disk stayed full. The shards that it had a replica of stayed about 80% full, and held their producers back.

**Cause.** Ranges are sized for the voter with the least room, down to a 64th of their size. Each seal takes a round trip through the catalog, and those ranges came faster.

**Fix.** Behind eight unsealed ranges, the next is sized without that voter. Once the backlog has gone they are small again.

**Test.** `a_majority_does_all_the_work_while_one_broker_stays_ill` failed without the fix. Whether it still would depends on the course that its seeds take.

**Cost.** A voter that is short of room may stay behind until those larger ranges are sealed.

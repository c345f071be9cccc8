# Shards that crowded three short disks were not spread again

**Who found it.** The simulator's test of disasters, at seed 27 of `--reshaping --wild transactions,undelete,revivals`.

**How it showed.** After [brokers began to write down commits at once](a-change-that-its-survivor-forgot-was-committed.md), which changes every run's timing, that seed was "stuck before every log is whole".
Every log had its members, in sync, and the cluster went on sealing. But for a minute three brokers said that shards' logs were nearly full or had no room, and that their disks should be grown.
Seeds 1000 to 1299 of that plan all passed with that change.

**Cause.** That seed's disks have 419 KB, and its catalog had grown to 81 KB. After drains and repairs all five shards were on three of the six brokers, where each had a quota of 2 KB.
From reading, `spread` moves no replica while any log is half full, so the crowding blocks its own cure. Nobody has tested whether spreading would have made enough room.

**What failed.** The first attempt took the scenario to be wrong, and had the simulated operator grow such a disk. Its second reader refused that, since it hid the planner's part.
With it the seed ran on, and failed with "topic 7 was purged too soon". So small a log keeps only 39 deleted topics, which the oracle does not allow for. That is the likely cause, but it was not traced.

**Fix.** The guard looked at every log of the cluster, but a new replica shrinks only the quotas on its own broker. So a replica is now also spread if every log on that broker would be under half full afterwards.

**Test.** That seed was an expected failure until a change of timing let it pass, and it is back in the test of disasters. `shards_that_crowd_three_short_disks_are_spread_again` shows it in the planner, and failed before the fix.

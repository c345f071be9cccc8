# Two seeds that could pass for more than they were

**How it showed.** In a test of [the fix for seeds](a-seed-that-lost-its-vote.md), as the writes of one broker. Neither was followed as far as a lost record.

| the seed | cause | fix |
|---|---|---|
| was not granted, and was current after a crash in its probation | It kept the mark with which it was written. Only its memory knew that it had to rejoin. | The first write of a rejoin takes the mark away. |
| was written for a shard that the archive did not know | Only later incarnations waited. A revived catalog may add the shard again with other voters, and the seed on disk would be claimed as it was. | Every incarnation waits for the archive. |

**Tests.** `a_seed_that_was_not_granted_is_not_current_after_a_crash_in_its_probation`, `no_seed_is_written_for_a_shard_that_the_archive_does_not_know`.

**Cost.** A new shard starts one flush later.

# Another user could fence a producer whose id was older than version 4

**Who found it.** It was a documented limit, which the audit of the limits listed as a bug.

**How it showed.** Such an id names no owner, so another user's batch under it took up its sequence numbers or raised its epoch.

**Cause.** Nobody recorded who was given the id, and rows from version 4 have no user. So a leader cannot know whom to refuse.

**Fix.** It need not know. From cluster version 6, each user's batches under an old id are stored under an id of that user's own. Its row begins as a copy of the old id's, so a retry across the change is still known.
Nobody writes the old row again. A leader holds such batches back until its shard is at that version.

**Test.** `each_user_of_an_old_id_goes_on_from_its_row_and_disturbs_no_other`. It was not run on a real cluster from before version 4.

**Cost.** Such a producer's batches are copied once, and it has two rows in a partition until the old one is forgotten.

# One user's changes outgrew small logs

**How it showed.** With the bucket down and a `log.capacity` of 16 MiB, a user who may alter one topic made 1,600 padded changes. Checkpoints then took 4 to 9 MiB, and an idle shard had 15 elections in 12 s.

**Cause.** Every checkpoint of the catalog holds the changes that wait for the archive. A user's share of those is 7 MiB whatever the logs' size, because applying a command cannot depend on a broker's settings.

**Fix.** The catalog's leader knows the size. It leaves a user's change, as it leaves a seal, while that user has its share of a quarter of the catalog's quota. Revocations and super users' changes are not held.

**Test.** `test_a_users_changes_on_small_logs_without_the_bucket_stop_neither_producers_nor_another_users_changes`.

**Cost.** Below a `log.capacity` of about 430 MiB, a user gets fewer changes in an outage: about 250 KB of them at 16 MiB.

# A repeated deletion of a group, and one after thousands of other changes

**How it showed.** Java's DeleteGroups was made, and its answer lost. A consumer committed 40. Java sent the request again by itself, and the offset was gone.
And a user who may alter one topic changed it 4,200 times, after which another user's [repeated deletion](a-deletion-that-its-client-repeated.md) took the next topic of its name.

**Cause.** Only the catalog remembered who had deleted what, and only among its last 4,096 changes of any kind.

**Fix.** Unanswered deletions have a table of their own (`group/unanswered.rs`). The catalog has one for topics, and each shard one for groups and their offsets, in its own log, so that groups still do not need the catalog.
A user may hold half of the places that the others have left. Without room a deletion is refused retriably, until the log's leader has taken out those that are over two minutes old.
A repeat of a group's deletion gets an error that no client retries, at first [a false one](an-empty-group-that-was-called-in-use.md). Whoever asks again is obeyed.

**Tests.** `test_a_deletion_of_a_group_that_java_repeats_spares_later_commits`, `test_a_repeated_deletion_of_a_group_or_its_offsets_spares_later_commits_after_a_restart`, `test_a_repeated_topic_deletion_is_refused_after_thousands_of_other_changes`,
`a_deletion_that_is_repeated_spares_later_commits` and `no_flood_pushes_out_a_deletion_that_may_be_repeated_or_takes_every_place`.

**Cost.** Two new changes in a shard's log, from cluster version 4, and one more entry for each such request. A full table takes 600 KB in the catalog, and in a shard a quarter of what its groups may weigh, besides them.
An honest deletion of a group can fail once, as one of a topic can, and also if the coordinator has moved just after that client id's last deletion of the name.

**Later:** [ways round the table](repeats-that-the-table-missed.md).

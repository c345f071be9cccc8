# A flood of commits held up a light producer, who was blamed

**Who found it.** The independent tester of guards.

**How it showed.** Beside two connections that committed 4,000 offsets without a pause, a light producer waited up to 3 s. The status named it as the heaviest writer, at 435 bytes a second.
And a client with no login had its traffic counted as that of the user whose name it gave as its id.

**Cause.** Groups may fill 92% of a log, and records 88%, but only records were slowed. The status named the largest writer however small. Users and client ids shared one namespace.

**Fix.** Above 70% a shard's groups are slowed, so that they settle at 78%. The status names only writers of over 1 MB/s. On a secured cluster, a client with no login goes by `ANONYMOUS/` and its id.

**Cost.** While a log is filling, other groups' commits wait behind a flood of them. The markers of transactions are not slowed.

**Tests.** `a_flood_of_commits_leaves_producers_their_room_for_seconds`, `a_client_without_a_login_does_not_share_with_the_user_that_it_names`.

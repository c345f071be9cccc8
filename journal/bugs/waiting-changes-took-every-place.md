# Users' changes that waited kept the archive from catching up

**How it showed.** On a small log with changes waiting for the archive, 32 users had 32 changes each on their way. The command that records what is archived was refused, so they went on waiting. One user with Alter on the cluster can make that many.

**Cause.** A broker has 1,024 proposals on their way at most, whoever made them. Since [the leader leaves users' changes](changes-that-outgrew-small-logs.md) and does not reject them, each keeps its place until its deadline.

**Fix.** The last 128 places are not for users other than super users.

**Cost.** Their changes are put off from 896 on.

**Test.** `users_changes_that_wait_for_the_archive_do_not_keep_it_from_catching_up`.

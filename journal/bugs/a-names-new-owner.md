# A name's new owner could read its old topic

**Found by** the independent auditor.

**How it showed.** A user that was made after a topic's deletion, and given rights to its name, brought the topic back and read it.

**Cause.** Undeleting, purging and listing went by the ACLs of that moment alone.

**Fix.** The catalog already remembers whose ACLs have lately changed, in order to refuse late commands. The broker now also asks it whether the user's have changed since the deletion, and if so refuses all but a super user.
From version 6, deleted offsets bear the catalog's version for that. Allowing only the user who deleted it was rejected, since that one may have gained the right to read since.

**Tests.** `test_rights_that_are_granted_after_a_deletion_do_not_reach_what_was_deleted`. The older test of these rights granted them after the deletion, and now deletes again after each grant.

**Cost.** Any change of a user's ACLs, even for another name, leaves its earlier deletions to a super user. A date on each ACL would be finer, but would not work at version 5, nor cover a denial that was removed.

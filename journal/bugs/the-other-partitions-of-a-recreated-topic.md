# A group skipped in the other partitions of a recreated topic

**Found by** the independent tester of clients.

**How it showed.** A copier's input was created again, and its transaction, which named one partition of two, was refused. The next member, on `latest`, never read what the other partition had by then.

**Cause.** The log start was stored only for the partitions that the refused commit named.

**Fix.** It is stored for every partition of that topic in which the group has no offset.

**Test.** `a_refused_commit_leaves_every_partition_of_a_recreated_topic_at_its_start`.

**Cost.** A commit in a wide topic may first be told to try again, since those offsets count toward what its user may log in a second.

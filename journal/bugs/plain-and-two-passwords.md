# PLAIN and two passwords

**Found by** the independent tester of clients.

**How it showed.** A password that was changed for SCRAM-SHA-512 alone was refused under PLAIN.

**Cause.** PLAIN and the admin port checked only the first mechanism that the user had.

**Fix.** They check each, and a decoy for one that the user lacks, so that a wrong password takes as long for every name.

**Cost.** A wrong password costs two hashes in place of one.

**Test.** `test_plain_takes_a_password_that_was_changed_for_one_mechanism`.

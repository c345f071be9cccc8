# A rehearsal of a restore passed with the wrong secret

**Found by** the independent tester who ran a cluster by the manual for a week.

**How it showed.** With a stale copy of the secret, the dry run and the restore said nothing. Only the started brokers said that no password opened.

**Cause.** A restore does not need the secret itself, and never tried it.

**Fix.** Both count the passwords that the settings' secrets do not open, as a broker does, and print that. They do not fail, since the records are worth restoring without the passwords.
The steps for changing the secret now keep the old one for earlier backups, and tell the commands of the new one.

**Test.** `test_a_rehearsal_of_a_restore_says_how_many_passwords_its_secret_does_not_open`.

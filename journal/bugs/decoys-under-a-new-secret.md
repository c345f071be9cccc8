# Decoys under a new secret

**Found by** the independent tester of clients.

**How it showed.** A stranger who asked for SCRAM challenges before and after a change of the secret could tell which users exist.

**Cause.** An unknown user's salt was made from the secret, and a real one is stored.

**Fix.** At version 6 the catalog keeps a random seed for them, which it takes from the nonce of its first user's password. A cluster that had users earlier takes it at its next change of the secret, since taking it at any other time would change the salts once more.

**Cost.** Twelve bytes in the catalog. Such an older cluster still shows its users at that one change.

**Test.** `test_a_change_of_the_secret_does_not_tell_which_users_exist`.

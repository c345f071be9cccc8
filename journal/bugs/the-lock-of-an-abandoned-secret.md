# A secret whose change was abandoned still opened every password

**How it showed.** It was found by reading, and then by a test. A change of the secret was abandoned as the guide says. Brokers that were given only the abandoned secret could still open every stored password.

**Cause.** A broker [removes only a lock that is older than its own](../changing-the-secret.md), and the abandoned one was the newer.

**Fix.** A broker that starts with two secrets puts the locks into its own order, once, before it is ready. It does so only once, because brokers that have yet to be restarted want the other order.
The last to start prevails, and the next round of restarts removes the lock as usual.

**Test.** `test_a_secret_whose_change_was_abandoned_opens_no_password`.

**Cost.** Abandoning a change locks every password twice more. Where one was abandoned before this fix, do its steps again with the files swapped.

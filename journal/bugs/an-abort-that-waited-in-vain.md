# `weir transaction abort` waited 30 s for a fence that could not come

**Who found it.** It was a known cost of [the fix that let the command work on such a cluster](an-abort-that-needed-a-producer-id.md).

**How it showed.** On a cluster that had been restored from, the command aborted the transaction at once, and returned after 30 s.

**Cause.** It goes on to fence the producer. Such a cluster refuses that with the same code as one that is electing a leader, so the command tried until its timeout.

**Fix.** The command's InitProducerId has the tagged field 119. A broker that knows of the restore echoes it in its refusal, and the command then stops and gives that reason.
A final error code was rejected, since it would end stock clients that may yet reach the new cluster. A shorter wait was rejected, since a slow election would then leave a producer unfenced.

**Cost.** None. Older brokers pass over the field.

**Test.** `test_an_operators_abort_returns_promptly_on_a_cluster_that_was_restored_from`.

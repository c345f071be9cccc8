# A rehearsed restore made a single broker call its disk old

**Who found it.** The independent tester of the operator's tools.

**How it showed.** A rehearsal's `join` named the real broker. After a restart that one served nobody, and advised an empty disk.

**Cause.** The broker believed the caller while the archive's answer was still on its way.

**Fix.** It waits for that answer. If the bucket fails, it serves nobody, since its disk may be a fork, and goes on by itself once the bucket shows no later generation.
Only a broker that is restarted meanwhile still needs `weir vouch`, since its disk does not store the reason for the doubt.

**Cost.** A fork whose bucket is silent goes on until its first request has timed out.

**Tests.** `test_a_single_broker_restarts_while_a_rehearsal_on_a_copy_calls_it`.

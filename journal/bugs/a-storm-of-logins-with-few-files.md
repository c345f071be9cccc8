# A storm of logins put itself out when files were short

**Who found it.** The author of [the first fix](../a-storm-of-logins.md), by arithmetic.

**How it showed.** In a test of the login slots with 500 free files, no login of four round trips of 600 ms got through in 30 s.

**Cause.** A login's grace is 1 ms for each login under way. With few files that is less than one round trip, so each was put out before its next step.

**Fix.** A quarter of the logins under way always have the grace of a full house, which is 4 s. So some get through however many come.
To give that to all was rejected. Silent sockets would then leave a small house so slowly that honest clients would time out in the kernel's queue.

**Test.** `a_storm_over_slow_links_gets_through_the_few_files_that_clients_leave`.

**Cost.** A small house turns over 750 silent sockets a second, and not 1,000.

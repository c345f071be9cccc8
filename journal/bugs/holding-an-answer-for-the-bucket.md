# An answer left before the bucket had its deletion

**Found by** the independent testers of [the wait for the bucket](a-deleted-group-that-a-restore-brought-back.md).

**How it showed.** Of deletions of groups that were sent together, all but the last were confirmed at once, and a restore undid them. Deletions of topics did wait, but one after another, so sixty timed out over a slow bucket.

**Cause.** A connection ran a request only once the one before was answered. So a wait either held up the next request or was given up.

**Fix.** A request that is followed leaves the rest of its wait to the connection's queue of responses, and the next one runs. Each answer keeps its own deadline. A request that is alone waits as before.
Held answers count against the connection's 2 MiB and its user's budget. No request waits in another's place any more.

**Tests.** `test_a_restore_undoes_not_even_the_first_of_deletions_that_were_sent_at_once`, `the_first_of_deletions_that_are_sent_at_once_waits_for_the_bucket_too`, `test_many_deletions_of_topics_on_one_connection_succeed_over_a_slow_bucket`.

**Cost.** Answers leave in order, so whatever shares the connection waits too, for up to 9 s behind a group or a setting. librdkafka's searches for coordinators are among those, which is probably why it waits twice.
These are single runs of its deletions, in which none failed:

| groups | the bucket's latency | before | after |
|---|---|---|---|
| 200 | 0.5 s | 3.7 s | 3.6 s |
| 1 | 2 s | 8.1 s | 8.1 s |
| 5 | 2 s | 9.1 s | 17.0 s |
| 200 | 2 s | 9.1 s | 18.3 s |
| 2,000 | 2 s | 10.3 s | 11.7 s |

The independent tester of this fix measured two more costs:

- Over a bucket of 2 s, librdkafka deleted 1,500 groups in 18.3 s and 5,000 in 19.4 s, against 9.9 s and 10.4 s before. None failed. The run of 18.3 s used TLS, and its control did not.
- In raw pipelines that mixed fetches of 1 MB with changes, 191 of 1,065 changes (18%) got the retriable error 15 or 41, against 80 of 1,918 (4%) before. That is one run each, and no stock client showed it.

Their cause was not established. Held answers may use up the room of the connection or its user, so that later requests do not run meanwhile.

**What is left.** The 9 s are unchanged. At a steady 2 s one seal fits into them, and a second that queues behind it does not.

That tester showed the result. One call of librdkafka deleted 20 groups over a bucket of 1.5 or 2 s, and all were confirmed after 9 s. Restores brought back 19, 19 and 18 of them, against 16 before the fix. None came back at 1 s, or of one group alone.
`test_a_restore_brings_back_no_group_of_those_deleted_together_over_a_slow_bucket` is expected to fail. With one call at a single broker, it failed in only one of eight runs. It now lets the first deletion's seal begin, and failed in six of six.

No fix was tried. Two seals take 16 s over such a bucket, and franz-go gives up after 10 s, so a longer wait would fail deletions that were made.

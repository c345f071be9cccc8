# A broker whose large PUTs alone fail keeps its leads

**Open.** `test_a_broker_that_alone_cannot_upload_large_objects_gives_up_its_leads` shows it.

**How it showed.** Behind a proxy that drops large requests, a leader sealed nothing, and its shard's log filled.

**Cause.** A broker stands aside only if its small requests fail while those of others succeed.

**What was weighed.** Nothing has been built.

- To stand aside on failed uploads alone: a broker that leads nothing uploads nothing, so it never learns that it is well again.
- To try a PUT as large as the one that failed: on a narrow link that outlasts the look's 10 s, so the end of an outage for all would move leads. It also needs an object of its own, and a deletion.
- To stand aside for a while, once uploads have failed for long and small requests have not: a bucket that is merely slow looks the same to every leader. Leads would go round, and each new leader would have the backlog to read back.

A safe rule needs to know that another broker's large PUT succeeds. Where that broker leads no shard, only a trial object can show it.

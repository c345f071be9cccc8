# A broker whose large PUTs alone failed kept its leads

**How it showed.** Behind a proxy that drops large requests, a leader sealed nothing, and its shard's log filled.

**Cause.** A broker stood aside only if its small requests failed while those of others succeeded.

**What was weighed.**

- To stand aside on failed uploads alone: a broker that leads nothing uploads nothing, so it never learns that it is well again.
- To make the usual look as large as the PUT that failed: on a narrow link that outlasts the look's 10 s, so the end of an outage for all would move leads.
- To stand aside for a while, once uploads have failed for long and small requests have not: a bucket that is merely slow looks the same to every leader. Leads would go round, and each new leader would have the backlog to read back.

A safe rule needs to know that another broker's large PUT succeeds. Where that broker leads no shard, only a trial object can show it.

**Fix.** A broker that is in reach, and whose upload has failed, puts zeros of that size among its markers and deletes them (`node/bucket_check/trials.rs`). While such trials fail, the others make them too.
It stands aside once three further trials have failed, each begun after one more had landed at a broker where none failed meanwhile. That goes by order and not by time, so it holds for PUTs that hang for minutes too.
It then tries alone, and leads again once a trial lands. An outage, in which nobody is in reach, ends the trials and the count.

**Tests.** `test_a_broker_that_alone_cannot_upload_large_objects_gives_up_its_leads`, and those of `trials.rs`.

**Cost.** A field in the heartbeat, from cluster version 4. While an upload fails and small requests do not, each broker has up to one more PUT of that size under way, with pauses that grow from 2 s to 32 s.
A bucket that keeps old versions keeps those objects too, until its lifecycle rule removes them. The leads move about 25 s after the first PUT is refused, and up to a quarter of an hour after if PUTs are swallowed.
A restart makes the broker forget, so it leads until that has happened again.

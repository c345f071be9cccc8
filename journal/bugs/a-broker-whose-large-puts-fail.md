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

**Two faults of the first rule.** Where a bucket failed PUTs at random, chance soon gave three turns, and leads kept moving. So for ten minutes after another's trial has failed, it takes ten.
And on a slow bucket each broker had a trial under way nearly all the time, outside the window that holds uploads back. Now the pause is at least three times as long as the trial was, unless that broker alone fails.
Where others fail too, it stops asking once its upload has succeeded. `a_bucket_that_fails_large_puts_at_random_does_not_keep_moving_leads` and `trials_leave_most_of_a_slow_bucket_to_the_uploads` failed before.

**Litter.** A bucket that failed or throttled requests kept the objects whose deletion had failed, until that broker's next start. Now a broker sweeps them up after its last trial, until that succeeds: `what_trials_have_left_is_swept_until_that_succeeds`.
One that is told to slow down asks nobody else to try: `a_throttled_broker_asks_nobody_else_to_try`.

**Tests.** `test_a_broker_that_alone_cannot_upload_large_objects_gives_up_its_leads`, and those of `trials.rs`.

**Cost.** A field in the heartbeat, from cluster version 4. While an upload fails and small requests do not, each broker has up to one more PUT of that size under way, with pauses that grow from 2 s to 32 s, and longer ones on a slow bucket.
A bucket that keeps old versions keeps those objects too, until its lifecycle rule removes them. The leads move about 25 s after the first PUT is refused, and up to a quarter of an hour after if PUTs are swallowed.
With two brokers behind such a proxy it is about five minutes, and forty. Until a trial has failed elsewhere, bad luck can still move a broker's leads once.
A restart makes the broker forget, so it leads until that has happened again.

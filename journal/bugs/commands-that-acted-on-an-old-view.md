# Commands of `weir` that acted on an old view

**How it showed.** At a broker that was half a second behind, `weir acl delete` left a grant and `weir user set-password` brought back a deleted user. `weir topic trim` deleted records of a topic that was created while it waited for "y".

**Cause.** Each looked first, and then sent a request that did not say what it had seen. Kafka's protocol has no field for that.

**Fix.** `weir` asks, in a tagged field of the header, which version of the catalog each answer is from, and sends the oldest with its change. If that is rejected it looks again, unless it has asked a question or may have acted already.
It also checks a topic's id after a question, and lists the ACLs again after deleting them, which holds before cluster version 4 too. `weir move --cancel` waits until its broker is current.

So does every move. A broker that had just been wiped used to say that a partition which existed did not: 368 times in 60 starts before this fix, and never in 120 after it.

**Test.** `tests/operating/test_stale_views.py`, and `test_a_broker_that_was_just_wiped_calls_no_partition_unknown`.

**Cost.** One more round trip for each command, and a tagged field that no other client sends or sees.

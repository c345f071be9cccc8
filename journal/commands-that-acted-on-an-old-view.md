# Commands of `weir` that acted on an old view

**How it showed.** At a broker that was half a second behind, `weir acl delete` left a grant and `weir user set-password` brought back a deleted user. `weir topic trim` deleted records of a topic that was created while it waited for "y".

**Cause.** Each looked first, and then sent a request that did not say what it had seen. Kafka's protocol has no field for that.

**Fix.** `weir` asks, in a tagged field of the header, which version of the catalog each answer is from, and sends the oldest with its change. If that is rejected it looks again, unless it has asked a question or may have acted already.
It also checks a topic's id after a question, and lists the ACLs again after deleting them, which holds before cluster version 4 too. `weir move --cancel` waits until its broker is current.

**Test.** `tests/operating/test_commands_on_an_old_view.py`.

**Cost.** One more round trip for each command, and a tagged field that no other client sends or sees.

# Two quick restarts were called a duplicate id

**How it showed.** A broker was restarted twice within two seconds, while a peer was paused. The status said "duplicate broker id", with the same address twice, and advised stopping it.

**Cause.** A peer that wakes may turn a restarted broker away once, before it sees the old sockets close. So a refusal counts only after half a second. But two such refusals, of different processes, counted as one that had lasted.

**Fix.** Refusals are kept by the process that kept its place. Each restart meets another one. A real duplicate always meets the same, even if it is restarted again and again, and is named as soon as before.

**Tests.** `test_a_restart_while_a_peer_is_paused_is_not_taken_for_a_duplicate`, which an earlier commit had deleted, and `refusals_add_up_only_if_the_same_process_keeps_its_place`.

**Cost.** None.

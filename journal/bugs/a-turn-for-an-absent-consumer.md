# An absent consumer never had a turn at the bucket

**How it showed.** The independent tester of reads found it. Beside sixteen replays under `cold.bandwidth`, kafka-go with a short wait and a slow Java consumer got none of their history.

**Cause.** A consumer that was not waiting when its turn came went behind all who were, unless the same cursor had been asked twice. The one came back on a new connection, and the other had lost its cursor.

**Fix.** That rule is there to save memory, so it now applies to a consumer that holds nothing only while over half of the memory is pinned. A cursor that waits for its turn stays for five minutes. We tried to drop the rule altogether: twenty slow groups then took the memory, and a fast one needed 14 s where it must need under 2.

**Test.** `beside_replays_a_consumer_gets_its_turn_though_it_is_never_there_when_that_comes`

**Cost.** A consumer that has left for good may cost one GET.

## While memory is short

A developer later reproduced what was left, in the cold reader alone: with 4 MiB and sixteen replays, a consumer that reconnected every second got nothing in 90 s.
To remember only the turns that were lost did not cure it. A connection's first read is now remembered by user, partition and offset, and whoever asks for the same on another connection takes over its place in line.
The test is `a_consumer_that_keeps_reconnecting_gets_its_turn_though_replays_have_pinned_the_memory`.

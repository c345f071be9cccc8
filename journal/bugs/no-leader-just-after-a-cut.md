# A broker named no leader for 1.5 s after a link was cut

**Found by** the independent tester of zones.

**How it showed.** The link between a partition's leader and kafka-go's bootstrap broker was cut, and 12 to 24 writes failed with "no leader". It looked like a regression of zones or of health, but was neither.

| build | runs | runs in which Metadata named nobody, from 1.5 s to 3 s | runs with failed writes |
|---|---|---|---|
| a3d1acb5, without a zone | 3 | 3 | 1 |
| 987be365, half of them with a zone | 6 | 6 | 3 |
| just before the fix, likewise | 6 | 6 | 3 |
| with the fix, likewise | 6 | 0 | 0 |

**Cause.** A broker forgot a silent leader after 1.5 s, but believed its peers' word on that leader only after 3 s, since they may be slower to miss a dead one.
kafka-go reads Metadata at random times, keeps the answer for up to 6 s, and does not retry a write for which it knows no leader.

**Fix.** Between those two times, a silent broker's last leads count as hearsay while some peer says that it hears that broker (`node/peer_table.rs`). Nothing new is sent.
Believing the peers sooner would still leave a gap, since a peer tells only of leaders that it knows to be unheard.

**Test.** `test_a_broker_names_a_leader_all_through_the_first_seconds_of_a_cut_from_it` failed before.

**Cost.** A dead leader that nobody can replace is named until the last peer has missed it too, which is a heartbeat or two longer.

**What is left.** A cut that closes the connection looks like the leader's death, so nobody is named for 3 s then.

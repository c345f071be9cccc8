# Transcripts: simulator tests that show what happens

**Problem.** The simulator's stories prove much and show nothing. One reads `[Recover, wait(1500), Strike(PauseAfterUpload), wait(5000)]`, and
either passes or names a broken promise. Its trace has a line for every message. So a reader could not learn from the tests what a paused leader does.

**What was built.** Sixteen scripts in `crates/testing/sim/tests/transcripts`, run by `goldenscript` on the simulator's brokers. The seeded stories stay as they were.

## What to print

A golden file that every change rewrites is regenerated unread. So the question was what can be printed that does not depend on timing. Only the last of these was built.

| option | against it |
|---|---|
| every message, as etcd's and toyDB's scripts do | They step Raft alone. Here three brokers probe each other every 50 ms, and any change of pace would rewrite every file. |
| chosen events, as they occur | Their order and their number are chance: a failover may take one election or three. |
| what has changed once the cluster is at rest | A passing state is never seen, so a script must hold the cluster in it, for example by keeping a voter down. |

The last has a virtue too: holding the cluster still is what explains it. "n2 is mute" stays true until n1 is started, and so the reader sees what it waits for.

**Which broker wins an election is chance too.** A script could force it, by starving the other candidate of an entry, but then every story would be about that.
So a broker gets its name only when it is first told apart from the others: whoever succeeds n1 is n2.

**The test of all this is other seeds.** They draw other delays, clocks and orders of turns, and must give the same text. Four run each time, in about 20 s of a core.
A hundred gave the same text for every script. One draft did not: with two disks stalled, whether the leader had stepped down by the time of rest depended on the seed. That script now ends the stall with a loss of power, and tells only the producer's answer.

## Whether they can fail

`scripts/plant --transcripts` runs them against each planted bug. They catch 22 of the 62, and every script fails for at least one.
Most of the others need a race or a feature that no script has, and are left to the seeds.

**The first drafts read well, and five of the bugs that they were written to show passed them.**

| planted bug | why the draft missed it | cure |
|---|---|---|
| A leader serves a read without asking a quorum. | The paused leader woke to a clock that had run on, and to the news in its sockets. | It is cut off first, and its clock stands still. |
| A follower serves before it has applied. | The follower was either current, or could not ask at all. | It misses one entry, and is asked at once. |
| A mute replica votes. | Its disk was always empty or superseded, and then other guards seem to stop the vote. | A script with a disk that is rolled back. |
| A disk that is behind its mark is trusted. | No disk was. | The same script. |
| A leader counts itself before its fsync. | Only followers' disks were stalled. | The leader's is stalled too. |

**Wrong guesses.** A follower with a stalled disk was expected to refuse a read. It serves it, rightly: it applies committed entries from memory.
A leader with a slow disk was expected to limp, but an idle cluster writes nothing that could be slow, so that script slows its link.

The limping script catches none of the four bugs that are planted in that detection. It fails only for bugs elsewhere.

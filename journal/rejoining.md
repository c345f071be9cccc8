# Rejoining Raft with an old or empty disk

**Problem.** Raft trusts a disk to remember. The rule for one that may not (mute, fence, collect, copy) had been model-checked
for three fixed members. It left open how a fence works over a transport that knows nothing of lives, and all of membership.
The options below were reasoned about; only the chosen ones were built.

**Telling which life is later.** Lives are random, because no disk can be trusted to count them.
- *The last one heard wins:* a delayed message displaces the living.
- *Remember retired lives:* a delayed message from a life that was never seen retires the living one for good.
- *Challenge (chosen):* a life is adopted when it answers a challenge made after the previous adoption, so it was alive later.
  It costs one round trip, needs no quorum, and is the same for a replica that merely crashed. Adoption *is* the fence: it
  resets the leader's progress, and nothing else from a peer is heard before it.

**Whom to ask.** Not the voters of the best log alone: its last membership may be uncommitted, and a voter that it drops may
have led since. Each answer carries the newest membership known to be committed and any later one. The asker needs the
voters of the newest committed one and of every later one.

That still had a hole. With voters A and B and a learner C, A could promote C and commit with it alone, lose its disk, and ask
only B, who knows of none of it. So a learner is not sent its promotion until a majority of the old voters holds it.

**Learners.** Every broker follows the catalog, and must start while one catalog voter is down. A confirmed leader may
*release* a non-voter. It follows at once, but does not vote, is not marked and cannot be promoted until it holds all that was
committed at its release: it may once have been a voter, and a candidate with an old membership would still count it.

**Damage** found by a read disowns the whole log after the checkpoint, since the report need not say where it is. The disk
keeps the entries until there is a peer to copy from.

**Can the tests fail?** Fourteen bugs were planted, one at a time, against 200 random seeds and the story tests.

| Bug | Seeds that caught it | Stories that caught it, at first |
|---|---|---|
| an unproven disk is not mute | 199 | 6 |
| a follower ignores its quota | 194 | 1 |
| no copy | 43 | 5 |
| confirmation without a quorum | 13 | none |
| progress not reset | 8 | 1 |
| acknowledgement before fsync | 1 | 3 |
| a released learner votes at once | 1 | none |
| earlier lives are heard | 0 | 1 |
| no second round; a vote before its fsync | 0 | only by accident |
| no nonce; highest term not taken; a stale proof adopted; promotion not withheld | 0 | none |

Random faults are poor at the bugs that need one exact interleaving, and six of those went all but unnoticed. Each now has a
story that fails without the code. The story for the second round had passed for the wrong reason, which exposed a real flaw:
a proof overtook the counter-challenge, so the first message after every handshake was dropped and cost a heartbeat.

**Known limits.**
- A sole voter is its own majority. It asks its contacts and learners for 300 ms, in case its disk is from before the log
  grew, and then starts alone.
- Withholding the promotion was not enough: [the model](model-checking.md) found other ways round it.

# Splitting the Raft replica into three layers

**Problem.** `Replica` was one struct of 27 fields, whose methods lay in a dozen files. Each file could touch every field, so none
could be read alone. The worst of it was the border with raft-rs. Whatever the library decided, the same call went on to start or stop
leading, enrol followers, book their windows and reset the election timer.

**Options**, reasoned about and not tried:

1. Keep the one struct, and make more of its fields private. The calls would still go in circles.
2. Make each role a pure machine that returns a list of actions. A leader reads the library's progress between any two sends, so
   its loop would have been turned inside out.
3. **Three layers.** `Local` has what every role needs, and knows nothing of roles. `Leader`, `Rejoin` and `Election` each own their
   state, and are handed a `Local`. `Replica` holds one role at a time, as an enum, and takes each event to its part.

The circle was cut in one place. `Local` sends a follower's and a candidate's messages itself, and leaves a leader's appends in a
queue. After each event `Replica` looks whether the library has won or lost, changes role, and lets the leader empty the queue.

**How it was checked.** A run of the simulator has a fingerprint, over every frame between brokers and its time. 400 storms and 400
runs that reshape had the same fingerprints before and after, and again for the like work on `log`. Speed was not measured.

**What was found.** No bug in either crate. `scripts/plant` had not been able to start, since two of its bugs named code that had changed.

**Left.** `Local` is the largest file, and the roles can set a few of its fields.

# Testing the fsync, and asserting the invariants

**Problem.** Other hands planted 34 bugs, and 18 survived. Two of those broke the first promise: the log opened without `O_DSYNC`, and the node was
told that a write was durable before it had been made. Every fault test passed. A killed process keeps its page cache, and the simulator has a disk
and a driver of its own, so nothing held the real write path to "synced before it is acknowledged".

| option | verdict |
|---|---|
| Cut the power of real machines | We had. Their disks kept direct writes, so that did not test the sync. It cannot run in CI either. |
| Read the flags in `/proc/PID/fdinfo`, or trace the system calls | Tests the means, not the promise. It misses an early answer, and would fail a correct change to `fdatasync`. Reasoned. |
| `dm-flakey`, or a FUSE file system | Faithful, but needs root and a kernel module. Reasoned. |
| **A preloaded library that models a volatile cache** | Chosen. It needs only a C compiler, and runs under the release binary. |

`tests/cluster_faults/volatile_disk.c` keeps a write in the process's own memory until it is synced, so killing a broker is as good as cutting its power.
It can also hold up the one write that has a given record in it. One test kills every broker under load, with nothing sealed. Another holds that write
on a majority, and sees that no answer comes. We planted both bugs again and saw the tests fail; `scripts/plant` keeps them.

**Assertions.** The broker had none. A short reply became "not leader", and a commit index beyond the log became 0, so a bug looked like an election.
Raft, the log and the ledger now assert their rules, and a release build aborts on one. A client's input never reaches an assertion. A peer's can:
a message that contradicts a committed entry means that a promise is already broken, and going on would spread it. The fuzzers of the peers' protocol accept only that stop, and one at a committed entry that cannot be read.

**Explaining an election.** The replica has no I/O, so it cannot log. It emits a `RaftEvent` for each vote, change of role or membership, and snapshot, with the reason
as a value, and the node logs those. `tests/observing/test_troubles.py` checks that an election can be followed in them.

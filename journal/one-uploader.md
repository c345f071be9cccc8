# One uploader for leaders, drains and revivals

**Problem.** Three places named and resumed uploads. A drain made up a Raft term, so that it could use the leader's code and jobs.
A revival had a job and a rule for names of its own, and lacked the leader's cure for a key that is never answered.

| option | verdict |
|---|---|
| One sealer for all three | Only reasoned about. A revival reads salvaged ranges instead of a tail, and its last seals go into the `Revive`. The sealer would have gained a mode. |
| **One uploader below the three** | Chosen. The replica owns it. Each upload has an owner, which still decides what goes up and what becomes of the seal. |

A drain and a revival can run at once, on the same range, so unfinished uploads are kept by owner. A leader's keys still hold its term.
The others' come from the boot id and the time, with 63 bits where a drain had 31.

# A shard was revived from nothing while its survivor restarted

**How it showed.** Under load, the only survivor of four shards was rebooted while `weir revive --shard 0,1,2,3 --accept-data-loss` ran. One shard was revived
from a broker that had no copy, and lost 3.6 s of acknowledged records that the survivor still held. 6cdd8af5 makes the same choice.
The catalog was likewise revived from a lesser copy while its best survivor was down.

**Cause.** `choose_survivor` chose among the brokers that were up at that instant. The command said that another "is down and may have more", and went on,
since `--accept-data-loss` was given. But the operator gave it for the disks that were missing when they decided.

**Fix.** The advice says whether a revival would be advised even with one of the missing brokers up. If not, the operator cannot have counted on any of them, and the command
goes on as before. If so, it waits 10 s for them, and then refuses unless `--gone` names each. The status's command has that flag where it is needed. Once `--gone` is given, it must name every
broker that is down and may have the log. A voter that was last heard with an empty disk need not be named while another copy is up.

Two other cures were not kept. To refuse for a broker that was up as the command began misses this very case, where it died a moment before. To have the status advise `--from` an empty broker
would lose the records whenever that advice was read during the restart and followed after it. `--gone` does nothing for a broker that is up again.

A broker whose return seems to restore a majority need not be named, [unless it was last heard as a damaged best survivor](a-damaged-survivor-that-restarted.md).

**Test.** `tests/recovery/test_revivals.py`.

**Cost.** One more flag, which is needed if no copy is up, if a broker that is down is no voter, or if more voters are lost than a majority lacks. A script that leaves it out there is refused after 10 s.
The status's advice has one more field, `may_miss_a_survivor`. The broker that is asked must run this release for the refusal. Nothing that brokers store or send each other changes.

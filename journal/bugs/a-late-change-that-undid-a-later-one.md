# A late change that undid a later one

**How it showed.** A link held a command while its client succeeded at another broker, and then undid the change. When the link let go, an old retention deleted records, a deleted user logged in, or a broker that was to stay was drained.

**Cause.** Commands carried no condition. The late one belongs to another request than the one that was answered, so no memory of ids can know that it is spent.

**Fix.** A command carries the version that its broker had when the request came, and the catalog rejects it if its subject has changed since (`kafka/received.rs` has the rules). One that finds things already so counts as a change.
One short list of recent changes serves every kind of subject, deleted ones too. Adding ACLs conflicts only with removing them, so the items of one request do not reject each other.
Before cluster version 4 the leader drops a forwarded command that a conflicting one has overtaken, and a broker refuses a change that it did not begin promptly. Neither needs a new format.

**Test.** `tests/cluster_faults/test_late_changes.py`, and `crates/core/catalog/tests/catalog/late_commands.rs`. The simulator holds commands for minutes in `crates/testing/sim/tests/late_commands.rs`.

**Cost.** A new command and up to 50 KB more in the catalog, from cluster version 4 on. A change that changes nothing is now archived too. A request that has waited over a second gets 41 if its subject changed meanwhile.

**What a version cannot cover.**

- *A change that a stock client sends again.* Its call has not returned, so it may rightly come after whatever was done meanwhile. Only [a deletion](a-deletion-that-its-client-repeated.md) does more when made twice than when made once, late.
- *A request that is held before it reaches the broker,* by a proxy that passes on no hang-up. Kafka's requests say neither when they were sent nor what their client had seen, so no broker can tell it from a new one. `weir`'s do.
- *A pause of under a second.* It matters only to a client that gives up sooner and stays connected, and [now only in a few cases](a-change-given-up-within-a-second.md).
- *An outsider's commit.* A deletion that it could undo goes through the same coordinator, so a pause holds up both or moves the lead. That leaves the request that is held on its way, as above.
- *A vouch* says that a disk has all that it acknowledged. That stays true while the process that holds the request runs.
- *An order to revive* names its incarnation, and is carried out only after a further second without a leader, for which its client must stay connected.

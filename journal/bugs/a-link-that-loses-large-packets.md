# A lead swung while one link lost large packets

**How it showed.** Large packets from a shard's leader to the catalog's leader were lost. The shard's lead left and came back every 6 s.

**Cause.** Its seals never arrived, so it gave up the lead. With nothing more to propose, and other brokers' seals still coming in, it then seemed to be in touch, and was handed the lead back.

**Fix.** The seals arrive, so the lead has no reason to leave. A proposal that has to be sent again also goes [through a third broker](commits-across-a-cut-link.md), if heartbeats still pass between the two.
The catalog's leader drops repeats as it always did, so nothing is applied twice.

A client's change takes that way only after 2.5 s. By then a link that is really cut has shown as one, and the change is refused as before. It is [judged by its date](a-late-change-that-undid-a-later-one.md) whichever way it came.

**Test.** `test_leads_come_to_rest_while_one_link_loses_large_packets`.

**Cost.** Beside such a link a seal takes 250 ms longer, and a change at that broker 2.5 s. A seal that waits for the archive is sent twice as often. It waits for cluster version 4.

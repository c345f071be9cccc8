# Entries never crossed a link that carried heartbeats

**How it showed.** Large packets from the catalog's leader to one shard's three brokers were lost, as behind a tunnel with a small MTU. They never heard that their seals were recorded, so their log filled and their producers stopped.
Likewise a shard stayed at two copies if its leader's large packets to the spare were lost.

**Cause.** The lead [moves to a better connected voter](cut-from-the-catalogs-leader.md), but only heartbeats said who reaches whom, and those are small.

**Fix.** A lane that is stuck is given up, by TCP or [for want of receipts](stuck-behind-a-proxy.md). After three such breaks in a row, to a peer that serves and lacks entries, a broker says for five minutes that it does not reach that peer (`machine/links.rs`).
The rules for a cut link do the rest. A peer that restarts clears its record.

**A wrong guess.** It first said so only for as long as the peer lacked entries. But the peer catches up as soon as the lead has moved, so two voters that each had a bad link would have passed the lead to and fro.

**Test.** `test_a_shard_drains_though_large_packets_from_the_catalogs_leader_are_lost` and `test_a_replica_is_rebuilt_though_large_packets_from_its_leader_are_lost`.

**Cost.** It takes about 20 s, or 45 s behind a proxy. A stand-in may keep a lead for five minutes after the link is mended. A broker that gets large packets from nobody costs each of the catalog's voters an election every five minutes.
It waits for cluster version 4.

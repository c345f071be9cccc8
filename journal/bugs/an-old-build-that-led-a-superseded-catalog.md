# An earlier build that led a superseded catalog kept it from being revived

**How it showed.** It was found by reading, and then with two brokers of the previous version's real binary. In the middle of an upgrade, a [claim that nobody used](a-claim-that-nobody-used.md) ends the catalog, and brokers of this build take no records until it is revived.
While a broker of an earlier build led it, the status advised no revival, and none could begin.

**Cause.** Only the leader itself kept quiet about leading such a catalog, and earlier builds do not.

**Fix.** A broker whose catalog is superseded believes nobody who says that it leads that incarnation. So its status advises `weir revive --catalog`, and it carries that out.

**Cost.** None. The catalog still revives itself only under a leader of this build.

**Test.** `a_superseded_catalog_is_to_be_revived_whoever_says_that_it_leads_it`.

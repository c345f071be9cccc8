# A deleted user can change topics until an upgrade is finished

**How it showed.** `scripts/chaos --machines --secure --harsh --upgrade-from` a build of 6cdd8af5 broke "access is only as granted" three times. Each time a user whose deletion had been acknowledged created a topic,
on a connection that it already had to a broker of the new build. Once that broker got the request 3 ms after the deletion's answer, and the catalog's leader was of the old build.
Twice it was cut off, and passed the request on when it was back, to a leader of the new build. After `weir upgrade finish` it never happened.

**Cause.** The cure for [old rules at a broker](old-access-rules-at-a-start.md) has the catalog judge each command again, and only from cluster version 4 does a command name who asked for it.
Until then a broker that has not heard of the deletion is obeyed, as it is in the old build.

**Still open.** `test_nor_does_it_before_an_upgrade_is_finished` is expected to fail: with every broker on the new build, a deleted user deletes a topic through one that lags.
No fix was tried. A leader of the old build cannot be made to check. One of the new build could, before it proposes, if the requester's name were sent beside the entry and not in it.

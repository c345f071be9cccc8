# A link that had not heard of a promotion changed the live topic

**Found by** the independent tester of links. The tester of late requests found the case of settings.

**How it showed.** A link was paused, the topic was promoted, and the old cluster was cleared out. When the link woke, it trimmed all 100 moved records from Weir. With no fault at all, a running link undid 13 of 20 rewinds that followed a promotion.

**Cause.** The broker guarded only batches. A link's trims, commits and changes of settings looked like anybody's, and rested on a look of any age.

**Options.**

| option | verdict |
|---|---|
| The link looks again before each change. | It only narrows the window. |
| A promotion outdates the commands that were decided before it. | It needs no field, but commits do not pass through the catalog. |
| A field in each of four requests. | Four guards, and a fifth would be forgotten. |
| **A field in the request's header, with the ids of topics that must still be linked.** | Built. A topic's source never changes, so its id names the source too. |

**Fix.** The broker checks those topics where it asks the catalog, and from cluster version 8 the catalog checks them again as it applies the command. A commit waits for a barrier in the catalog, and is checked just before it joins the coordinator's queue, which any later rewind joins too.
Batches name their topic by its id. Every change in the catalog also names the version that it was decided on, so a late copy undoes nothing.

**Tests.** `test_a_links_request_that_is_held_up_changes_nothing_after_a_promotion`, for four kinds of request, and `a_link_changes_nothing_once_its_topic_is_promoted`.

**Cost.** Each commit of a link costs an entry in the catalog's log, so groups are not copied while the catalog has no majority. A link of an older build sends no such field, and is not guarded.

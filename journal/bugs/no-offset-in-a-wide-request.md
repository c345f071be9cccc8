# "No offset" for a group without room, in a wide request

**Found by** the developer who made groups keep their places through an undeletion.

**How it showed.** A group that has no room to store its places is to read an undeleted topic from its start. It was told "no offset" if its request named over 4,096 partitions, or an unknown topic too.
With `latest` it would then skip records.

**Cause.** Such a request reads all the group's stored offsets, a page at a time. A place that is not stored is given only when its partition is named.

**Fix.** After the pages, the broker names those partitions of undeleted topics that still lack an offset, 4,096 at a time.

**Test.** `a_place_for_which_a_group_had_no_room_is_given_whatever_else_is_asked_for`.

**Cost.** One more question to the coordinator for each 4,096 such partitions.

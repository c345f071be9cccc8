# Fallbacks that nobody weighed

**Found by** the independent tester of guards.

**How it showed.** One client's transactions took gigabytes on every broker. After a bucket outage the checkpoint filled the log, and the shard took no record again.

**Cause.** A fallback kept the replaced offset's metadata, up to 4 KiB, while the user's share was charged only for the short one that replaced it.

**Fix.** A fallback keeps at most 24 bytes of metadata. Each offset has two at most, so they are bounded by the groups' own limit. Charging them to the share was rejected, since a commit that needs no more room must never be refused.

**Tests.** `fallbacks_do_not_keep_the_room_of_the_offsets_that_they_replaced`.

**Cost.** An offset that a restore takes back loses longer metadata. It waits for cluster version 6.

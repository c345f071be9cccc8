# A first offset that fell back to nothing

**Found by** the independent auditor.

**How it showed.** A restore that lost nothing left a young transactional group with no offset. With `auto.offset.reset=latest` it skipped its backlog.

**Cause.** The fallback of a group's first offset was "none".

**Fix.** It is now a marker for the log start, which OffsetFetch resolves by the catalog. The group's shard does not know the start, and a plain 0 could be out of range, which also sends a consumer to the end.

**Tests.** `a_groups_first_offset_falls_back_to_the_log_start`.

**Cost.** A group that had begun at the end reads the older records too. It waits for cluster version 6.

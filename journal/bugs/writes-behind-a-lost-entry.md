# Records were acknowledged behind an entry that had no good copy

**Who found it.** The independent tester of disks.

**How it showed.** One entry of a backlog was damaged on every disk. The leader sealed nothing further and went on acknowledging. The revival that followed dropped those records.

**Cause.** An entry that had been applied was taken to be still in memory, but a shard's tail drops ranges. Nothing that admits a write looked at damage.

**Fix.** A leader takes no record and no group's change while an unsealed entry has no good copy. If its memory lacks that range too, it steps down, so that a revival is allowed.

**Cost.** Producers also wait while the leader has the range in memory, until it is sealed.

**Tests.** `test_no_record_is_acknowledged_behind_an_entry_that_neither_a_disk_nor_the_leaders_memory_has`.

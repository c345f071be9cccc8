# A shard without a leader was said to have nothing unsealed

**How it showed.** After a restart without a majority, `unsealed_bytes` was 0, the table said "nothing", and `weir restore --dry-run` said "0 B". The bucket had none of the 5 MB.

**Cause.** The figure is the leader's, and was 0 where none had been heard.

**Fix.** Without a leader it is `null`, and "unknown" in words, unless the last leader said that something was unsealed. A survivor's own count would not do: it has only what it knows to be committed.

**Cost.** `unsealed_bytes` and `unsealed_ms` in `/v1/status` can be `null`. A `weir` command of an earlier build cannot read such a status.

**Test.** `test_a_shard_without_a_leader_is_not_said_to_have_nothing_unsealed`.

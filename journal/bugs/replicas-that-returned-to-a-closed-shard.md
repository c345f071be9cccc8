# Replicas that returned to a closed shard

**How it showed.** A shard's survivor had a slow disk, so its revival waited with the shard closed. Both other replicas came back, with 100 records that the survivor lacked. Twenty seconds later the revival went through, and dropped them.

**Cause.** Only a leader calls a revival off, and [a closed shard](a-shard-revived-after-all.md) elects none.

**Fix.** When a majority of the replicas returns, the survivor stops announcing its revival, so the catalog reopens the shard. It goes on only if they have elected nobody 5 s after that (`shard-machine/revival_pause.rs`).

**Test.** `test_replicas_that_return_to_a_closed_shard_call_its_revival_off`.

**Cost.** A revival takes 5 s longer if replicas return that cannot elect. A `Revive` that has already left may still come first.

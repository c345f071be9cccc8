# The tests did not notice a missing sync, or a failed write that was acknowledged

**How it showed.** Twenty bugs were planted in syncing, and the tests caught four. They missed a write whose error was dropped, and every sync of a folder.

**Cause.** [The volatile disk](../testing-the-fsync.md) models only a segment's writes, and fails none. In the simulator, making or removing a file is durable at once.

**Fix.** `tests/cluster_faults/test_order_of_syncs.py` watches real brokers with strace. Each file, name and folder must be synced before anything counts on it, and each acknowledgement must follow two synced writes.
`tests/cluster_faults/test_write_path.py` fails the writes of a broker, and with root those of real drives under ext4. The twenty are in `scripts/plant.toml`.

**Cost.** About 45 s of one worker in the tests, which now need strace.

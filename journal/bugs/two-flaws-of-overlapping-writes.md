# Overlapping writes hid a failure, and damage on a single broker

**Who found them.** The independent tester of the log, before either was released.

## A write that failed could count

**How it showed.** Two threads of a small program made synced writes through one descriptor, on ext4, while the drive failed every write. Without `O_DIRECT`, 30 of 300 returned success.
With it, or with the file opened once for each thread, none did. It was not provoked in a broker.

**Cause.** Linux tells of a failed write-back once for each opening of a file, and whichever write asks first is told. The log's two threads shared an opening.
That matters where a file system refuses direct writes, or quietly buffers them.

**Fix.** A write that finds the file in use opens it again, through `/proc`. If it cannot, it waits its turn.

**Cost.** An `open` and a `close` for each write that overlaps. It was not measured. Two large writes can now be at the disk together, as they no longer share a position.

**Test.** `volatile_disk.c` ends a broker whose slow writes share a descriptor.

## A single broker dropped acknowledged records in silence

**How it showed.** Two records were acknowledged from overlapping writes. After a power cut, one byte of the first was changed. The broker started without both, and gave offset 100 out again.

**Cause.** Recovery takes a broken write for torn if the last one overlapped it. A replica then gets it back from its peers, but a single broker has none.

**Fix.** A single broker's writes do not overlap. To follow overlapping writes with a lone one would only shorten the window, unless their acknowledgements waited for it, and that would undo the gain.

**What remains.** In a larger cluster, such a record is lost if every disk that has it is damaged in its last few writes at a crash. Before version 7 it had to be the very last.

**Test.** `test_a_single_broker_notices_damage_to_any_write_but_its_last`.

**Since then,** writes [no longer overlap](../writes-in-flight.md#timed-by-itself-and-removed) on any broker, so nothing of either flaw remains.

# A start took small segments that it could not read for empty

**How it showed.** It was found by reading. With a disk that went away just after its identity was read, the log opened as a new one, and could be written over.

**Cause.** A read gives zeros for bad sectors, unless a whole MiB fails. A segment of a log under 64 MiB is smaller than that.

**Fix.** A start is also refused if a whole segment cannot be read.

**Cost.** With such a log, a shorter run of bad sectors keeps a broker from starting.

**Test.** `a_start_does_not_take_small_segments_that_cannot_be_read_for_empty`.

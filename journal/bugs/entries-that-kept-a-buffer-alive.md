# A quiet shard's entries kept a busy one's buffers alive

**How it showed.** The independent tester of the core found it. A follower of a busy shard and a quiet one took twice its `memory`, with no fault.

**Cause.** An entry of 8 KiB or more stayed a slice of its socket's buffer, which the busy shard had made 4 MiB. The quiet shard kept hundreds of such entries, and counted only their own bytes.

**Fix.** A frame from a peer is copied if it is under a sixteenth of its buffer. That holds for every kind of message.

**Test.** `a_small_frame_does_not_keep_the_buffer_of_large_ones_alive`

**Cost.** One copy of each such frame.

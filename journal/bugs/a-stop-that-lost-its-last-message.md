# A stop lost its last message

**How it showed.** Once [standard error went through a queue](a-standard-error-that-nobody-reads.md), a broker whose messages were read a second late ended without saying whether it had left the proof of a clean stop.
And an error was dropped like any other message if the queue was full, though its reader was only slow.

**Cause.** Only errors were waited for, and nothing was flushed at a successful exit.

**Fix.** That exit waits for the queue as an error does. Errors have a second MiB of it.

**Cost.** A stop takes 2 s longer if nobody reads standard error. If its sealing and its last write run out of time too, that makes over 10 s, but a kill by then loses only the message.

**Test.** `test_a_stop_says_how_it_went_though_its_messages_are_read_late` and `last_words_are_kept_though_other_messages_are_being_dropped`.

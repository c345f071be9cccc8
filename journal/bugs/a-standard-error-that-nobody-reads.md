# An unread standard error froze a broker

**How it showed.** With a full pipe there, a broker froze at its next message. SIGTERM did not end it, since a stop begins with one.

**Cause.** Every thread wrote its messages itself.

**Fix.** One thread writes them. Whoever says something waits for that, so no exit or crash loses a message. But it waits for 100 ms at most, and after that nobody does until the queue is empty.
Beyond 1 MiB messages are dropped, and counted. Errors and panics wait for 2 s, once, since an exit may follow and a busy machine alone can take 100 ms.

**Cost.** Each message crosses to another thread and back.

**Test.** `test_sigterm_ends_a_broker_whose_messages_nobody_reads` and `messages_that_nobody_reads_hold_up_no_writer_and_take_little_memory`.

# Readers that had hung up held up another user's replay

**Found by** the independent tester of overload.

**How it showed.** Twice a second a reader connected, fetched once from 32 sealed partitions, and hung up. Another user's replay fell from 39 to 12 MB/s.

**Cause.** Nothing told the cold reader that a connection had ended, so its cursors kept their claims for 10 s. Once half of the memory was pinned, reading ahead stopped for all users, whoever had pinned it.

**Fix.** An ended connection's cursors close as soon as memory is no longer plentiful. And a user may read ahead up to an equal share of what is for that, whatever the others have pinned, which also covers readers that seek or fall silent.
The share alone was tried first. In the test's model, with 16 MiB, it took the replay from 6.0 to 2.8 s, against 0.53 s alone. With both it is about as quick as alone.
At first the cursors closed at once. The independent tester of that fix showed that a reader which connects anew for each fetch then lost its reading ahead, and got 23 of 140 batches in 50 s over a bucket of 2 s, where it had got them all in 21.

**Test.** `readers_that_have_gone_do_not_hold_up_another_users_replay`, and `a_reader_that_connects_anew_finds_what_it_asked_for_before_it_hung_up`.

**Cost.** Beside readers that stay connected and silent, the replay has only its share: in that model it takes 1.2 s, where it took 6.5.

# A test expected two requests to be begun in one turn

**How it showed.** The protocol's tests run on a paused clock, but a connection's turn ends after 300 µs of real time. So they were run with a real clock that jumps by 3 ms at random, as it does for a thread that loses its processor.
`a_client_that_asks_in_vain_is_answered_and_then_hung_up_on` failed in 36 of 99 such runs, and no other test did. Without the jumps it failed in none of 3,000.

**Cause.** It sent a Metadata and a produce, and expected both to be answered before the broker hung up. If the turn ended between the two, the broker answered the first and, rightly, began no other.

**Fix.** A produce that waits at the node now goes first. So the other two have been begun before any is answered, wherever a turn ends.

**Test.** The same test. It also shows now that the broker waits for an answer that the node has yet to give.

**Cost.** None.

## A pause that passed for a full queue

The tests that use sockets were run with real pauses instead. `a_paced_put_soon_gives_up_on_a_bucket_that_takes_no_connection` failed in 12 of 108 runs, with pauses of up to 400 ms at one look at the clock in six.
It fills a listener's queue, which holds two, until a connection takes 200 ms. A pause during the first left room for the PUT's. The first is now made with no limit. A pause during the second does no harm, since it is in the queue by then.

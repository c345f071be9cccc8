# A thin link lost a limping broker's resets

**How it showed.** In `scripts/chaos --machines`, seed 10261, a leader's link carried 800 kbit/s for six seconds. Another broker took over within one.
librdkafka's producers still got no acknowledgement for a minute, which is their `socket.timeout.ms`.

**Cause.** A broker whose link limps [resets its clients' connections](../limping-brokers.md#how-clients-hear-of-it). It sends the end of the stream and the reset once each, and its kernel then forgets the socket.
A full queue drops both. A producer with five requests in flight sends nothing that would draw another reset. So it waits out its timeout, where without the reset it would have waited only for the link.
That fault alone showed it twice in two tries. Five seconds after the link was mended, 95 and 39 connections were open at the client and unknown to the broker. Produces timed out after 60.5 s. No record was lost.

**Fix.** A socket with at most 1,200 bytes unacknowledged is closed in order, so the kernel sends its end until that arrives. With `TCP_LINGER2` at -1 it resets the socket then, which also frees a client that is blocked in a write.
What is unread is thrown away first, or the close would be a reset. If more comes afterwards the kernel does reset the socket and forget it, but those bytes are never acknowledged, so the client sends them again and draws another reset.

**Tests.** `test_a_client_learns_of_the_hang_up_once_a_link_that_lost_it_is_mended`, `a_hang_up_that_a_link_has_lost_is_sent_again`. The chaos run was not repeated.

**Cost.** Such an end waits for the small answers ahead of it, and so for their next retransmission. Only Linux does this.

**Still open.** With more on its way, a socket is reset once, as before: `a_hang_up_behind_a_large_answer_is_sent_again`. An orderly end would queue behind what is stuck, and on a link that drops large packets it would never arrive,
where the reset does at once. A kernel sends no reset for a socket that it keeps, so to have both would take raw packets.

**A second reader** agrees. No call on a socket takes back bytes that were sent, short of a reset, and a reset ends the socket. `TCP_REPAIR` and raw sockets need privileges that a broker should not have.
To wait until the answer has drained would keep every client on the thin link, in order to help the few whose reset is lost.

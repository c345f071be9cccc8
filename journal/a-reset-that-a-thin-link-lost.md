# A thin link lost a limping broker's resets

**How it showed.** In `scripts/chaos --machines`, seed 10261, a leader's link carried 800 kbit/s for six seconds. Another broker took over within one.
librdkafka's producers still got no acknowledgement for a minute, which is their `socket.timeout.ms`.

**Cause.** A broker whose link limps [resets its clients' connections](limping-brokers.md#how-clients-hear-of-it). It sends the end of the stream and the reset once each, and its kernel then forgets the socket.
A full queue drops both. A producer with five requests in flight sends nothing that would draw another reset. So it waits out its timeout, where without the reset it would have waited only for the link.
That fault alone showed it twice in two tries. Five seconds after the link was mended, 95 and 39 connections were open at the client and unknown to the broker. Produces timed out after 60.5 s. No record was lost.

**Not fixed.** It was found too late to change how connections end, and nothing was tried. An orderly close is sent again, but queues behind what is stuck, which is why resets were chosen.
A socket with no byte unacknowledged could be closed in order, but that leaves those that have some.

**Test.** `test_a_client_learns_of_the_hang_up_once_a_link_that_lost_it_is_mended` is expected to fail. It passes if no packet is dropped.

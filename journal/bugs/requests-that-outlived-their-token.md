# Requests that were sent ahead outlived their token

**Who found it.** The independent tester of security, on 9356b53c.

**How it showed.** A client sent three fetches at once just before its token expired, and read records that were written 45 s later.

**Cause.** The token was looked at when a request was read, and not when it began.

**Fix.** It is looked at again as each request begins, on whichever thread. Earlier answers are sent first.

**Test.** `test_requests_that_were_sent_ahead_end_with_their_token`.

**Cost.** A produce that was read before the expiry, behind a request that begins after it, loses its acknowledgement as in any hang-up. Stock clients renew well before the expiry.

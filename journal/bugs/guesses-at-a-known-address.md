# Guesses were unlimited where their user had logged in

**Who found it.** It was documented. The independent tester of security confirmed it on 9356b53c, and noted that the chart's front gives a node's pods one address.

**Cause.** A pair of address and user that had logged in was exempt, so that old passwords could not lock a fleet out.

**Fix.** Such a pair's wrong passwords now wait in the same line as any other's. Its right password still passes that line. A guesser learns from that too, since silence means "wrong", so the true limit is a second one: 100 a second, after a burst of 1,000.
That is a new threshold, and it takes the place of an exemption. One limit cannot serve: at ten a second, 50 vans with an old password would lock out their fleet.

**Test.** `guesses_are_limited_at_an_address_from_which_their_user_has_logged_in`. Two older tests demanded the exemption, and now demand it only for the right password.

**Cost.** A client that is turned away waits 3 s. So over 300 clients with an old password, or a guesser, can now delay that user's logins from that one address.

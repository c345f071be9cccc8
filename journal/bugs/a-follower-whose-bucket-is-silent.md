# Readers stayed at a follower whose bucket was silent

**How it showed.** The independent tester of reads found it. A consumer with `client.rack` got no history for minutes, while its follower's requests to the bucket had no answer.

**Cause.** The leader sent readers to a follower that had lost the bucket. That follower refused them only when a GET failed, after up to 80 s, and by then the leader had forgotten them and sent them back.

**Fix.** The leader sends nobody to a broker that has lost the bucket while another has it. A follower refuses a reader whose offset has waited for the bucket for 5 s, counted across its fetches.

**Test.** `no_reader_is_sent_to_a_follower_that_is_not_fit`, `a_follower_whose_bucket_is_silent_sends_its_reader_to_the_leader_after_some_seconds`

**Cost.** Readers of the tail leave such a follower too. A very slow bucket sends a reader to the leader for 10 s now and then.

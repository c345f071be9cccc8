# A bucket that was throttled by bandwidth stopped sealing altogether

**How it showed.** At 0.4 MB/s, three objects of 28 MB needed 210 s together. Each was given up after 150 s and began again, so none ever landed.

**Cause.** The timeout was on the whole PUT, and timeouts never narrowed the window below four.

**Fix.** A PUT is given up only when no piece of it has left for 30 s, plus a second for each 50 kB, or 150 s at most. Small objects vanish into the sockets' buffers, where no
progress is seen. So each timeout also halves the window, down to one. A PUT that is slow and lands does not: each connection may have a limit of its own.

**Cost.** After an outage in which PUTs hung, the window takes a dozen round trips to open. With `AWS_PROXY_URL` progress cannot be seen, and only the window helps.

**Test.** `a_put_is_given_up_only_once_it_has_stood_still` and `a_range_is_sealed_though_its_objects_together_take_longer_than_one_put_may`, in virtual time.
With real processes the case takes three and a half minutes to pass.

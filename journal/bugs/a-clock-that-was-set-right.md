# A clock that had been set right went on dating records ahead

**Who found it.** The independent tester who checked a record of clients' requests against the promises.

**How it showed.** A broker started with its clock 400 days ahead, and the clock was then set right. Whenever another of the three brokers was down in the next hour, it dated records 400 days ahead. Retention stopped at those.

**Cause.** The correction was doubted for an hour, like any jump. In doubt a record gets the later time, and two clocks cannot outvote that.

**Fix.** A jump back of a minute or more is believed at once in two cases. The bucket refused the old time and accepts the new one. Or most brokers, and two at least, show the new time without having jumped.
A jump forward is doubted as before, so no record expires sooner.

**Test.** `a_clock_that_started_ahead_dates_nothing_once_the_bucket_or_most_peers_show_it_set_right`.

**Cost.** None was found. With neither witness, the correction is still doubted for an hour.

# Downloads stalled acknowledgements

The independent tester of links found it. Beside 200 replays, acknowledgements waited for up to 42 s even when all that the brokers sent was ranked perfectly. Regrouping after an upgrade made them wait for up to 4.8 s.

**Cause.** GETs share the incoming link with produces and appends. Hundreds ran at once, each with as large a window as the kernel gave it.

**Fix.** All of a broker's GETs keep within [one window](../a-window-for-downloads.md), which also has the options and the costs. The worst waits of the tester's cases were then 0.1 s and 0.05 s.

**Tests.** `clients_that_share_a_downlink_have_only_a_few_long_answers_on_their_way`, and those in `bucket/client/downlink.rs`.

# A broker that had stalled said that running brokers were down

**Who found it.** The independent tester of flaky tests.

**How it showed.** A pause of two seconds during `weir revive` made the survivor refuse the revival.

**Cause.** The broker counted its own pause as its peers' silence.

**Fix.** A gap of half a second between two looks for silent peers is left out, but for 250 ms. So a broker that is always starved still misses the dead.

**Cost.** After a pause, a broker misses a dead peer up to 1.25 s later.

**Tests.** `a_brokers_own_pause_is_not_the_silence_of_its_peers`.

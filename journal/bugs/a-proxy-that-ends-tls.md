# A proxy that ends TLS hid the running broker behind it

**How it showed.** Each broker advertised a proxy that ended TLS. One broker was cut off, took the two that ran for dead, and so kept its clients.

**Cause.** [The probe](a-proxy-for-a-dead-broker.md) spoke no TLS, and counted on an alert. This proxy just hung up. One that sends an alert passed for a dead broker instead.

**Fix.** Only Kafka's answer counts. If the port gives anything else or hangs up, the probe asks again through TLS. It accepts any certificate, since it tells nothing.

**Test.** `test_a_broker_that_is_cut_off_names_only_peers_that_run`.

**Cost.** While a broker is cut off, it makes two handshakes a second with each peer that has TLS. A proxy that wants a client's certificate counts as a port that cannot be reached.

# A proxy passed for the dead broker behind it

**How it showed.** Two of three brokers were killed, and a proxy still accepted connections on their ports. The last broker named a dead one as coordinator, where P8 promises error 15.

**Cause.** [Its probe](hanging-up-with-nowhere-to-go.md) took a peer that hung up in return for a running one. A proxy hangs up too.

**Fix.** The probe sends ApiVersions, and only an answer counts. On a port with TLS that is an alert. To try the main listener is enough, since one process serves them all.

**Test.** `test_a_proxy_does_not_pass_for_the_dead_broker_behind_it`.

**Cost.** While a broker is cut off, its peers with TLS count a failed handshake for each probe. [A proxy that ends TLS](a-proxy-that-ends-tls.md) needed more.

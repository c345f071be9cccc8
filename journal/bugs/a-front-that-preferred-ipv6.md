# The front reached no broker that also had an IPv6 address

**Found by** the independent tester of outside services.

**How it showed.** Where a broker's name had both kinds of address, the front marked it down for good.

**Cause.** HAProxy prefers IPv6 and does not fall back, while the shipped brokers listen on `0.0.0.0`.

**Fix.** `resolve-prefer ipv4`, which still takes an IPv6 address where there is no other.

**Test.** `test_the_front_keeps_a_broker_that_the_system_can_resolve[with IPv6 too]`.

**Still open.** A name that only the hosts file has is dropped after 24 days. To leave out `resolvers` would cure that, but no front would then follow a broker to a new address.
A second, `backup` line for each broker, resolved once by the system, should do both at the price of twice the checks. It has not been tried.

# Produces that a throttled client had given up stopped other clients

**Who found it.** The independent tester who read other brokers' bug reports.

**How it showed.** One client id sent 400 large requests above its quota, and hung up on each. Another at the same address, with no quota, then got no acknowledgement for 30 s.

**Cause.** [The held requests outlived their connections](a-backlog-under-a-quota.md), and filled their address's share of memory. A wait for a quota did not count as sitting on memory, so nothing cut them off.

**Fix.** They go at the hang-up. A held produce whose client stays counts as sitting on memory.

**Cost.** A throttled connection can be cut off when its user or address is at its share of memory.

**Test.** `a_held_produce_whose_client_hangs_up_is_neither_stored_nor_charged_unless_acks_are_0`.

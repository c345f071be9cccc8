# Brokers that returned at new addresses never found each other

**How it showed.** Three brokers lost power, and two came back at new addresses, with `join` naming the third. Each dialled the other's old address for ever, so neither could rejoin.

**Cause.** A broker kept one address for each peer. The third passed on the new one, and the next entry that was replayed from the catalog's log put the old one back.

**Fix.** It keeps what each source has said, and dials those addresses in turn until the peer has given its own (`broker/peers/addresses.rs`).

**Test.** `test_brokers_that_return_at_new_addresses_find_each_other_through_a_third`, which depends on a race, and `every_rumoured_address_is_tried_until_the_peer_gives_its_own`.

**Cost.** An old address that is silent delays the first connection by about a second.

# A damaged length silences a connection between brokers

**How it shows.** Packets between brokers without a secret were damaged under load, with TCP's checksum made right. In both runs a broker was still "down or cut off" 150 s after the last damage.
With one of three brokers down, one flipped bit leaves every log without a leader. No record was lost.

**Cause.** A frame's checksum covers its message but not its length (`broker/peers/frame.rs`). A reader that is told of up to 512 MiB waits for them, and takes all later frames for part of that one.
Any byte earns a [receipt](stuck-behind-a-proxy.md), so the dialler sees no reason to dial again. With a secret, TLS finds the damage first.

**Fix.** Since cluster version 4 an empty frame announces each frame's length, and a reader hangs up if the two differ. Waiting for a length that was not announced earns no receipts,
so after damage to an announcement or a ping the dialler gives up in 11 s. A longer header would have needed both ends to change at one byte of a connection that outlives `weir upgrade finish`.
Lengths are announced only to a peer whose greeting has a checksum. A first try announced them to any that named its build. Earlier builds of version 4 do, and hung up on every message, so a new broker among them never learnt that it must exit.

**Cost.** Eight bytes a message. Version 3 has neither announcements nor receipts, so the fix waits for `weir upgrade finish`.

**Tests.** `test_a_frame_whose_length_is_damaged_costs_only_its_connection`, and `a_flipped_bit_in_a_header_ends_a_busy_connection_or_does_no_harm` for every bit.
`test_no_length_is_announced_to_a_build_that_would_take_that_for_damage` shows the first try's fault.

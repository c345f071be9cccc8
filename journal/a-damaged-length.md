# A damaged length silences a connection between brokers

**How it shows.** Packets between brokers without a secret were damaged under load, with TCP's checksum made right. In both runs a broker was still "down or cut off" 150 s after the last damage.
With one of three brokers down, one flipped bit leaves every log without a leader. No record was lost. This is still open.

**Cause.** A frame's checksum covers its message but not its length (`broker/peers/frame.rs`). A reader that is told of up to 512 MiB waits for them, and takes all later frames for part of that one.
Any byte earns a [receipt](stuck-behind-a-proxy.md), so the dialler sees no reason to dial again. With a secret, TLS finds the damage first.

**What was tried.** No cure yet. A header with a checksum of its own would let the reader hang up at once.

**Test.** `test_a_frame_whose_length_is_damaged_costs_only_its_connection` is expected to fail. The same bit in the frame's checksum costs only that connection.

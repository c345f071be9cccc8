//! Notices that one address tries too many passwords for one user, on however many connections.
//!
//! Beyond the limit a right password waits as long as a wrong one, or the difference would tell.
//!
//! Invariant: nobody's failures hold up another user, another address, or a user at an address from which
//! it has logged in before. So the limit locks no fleet out for the sake of one van's old password.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::time::Instant;

const BETWEEN_GUESSES: Duration = Duration::from_millis(100);
const BURST: u32 = 50;
/// To keep them all at their limit would take over 600,000 logins a second.
const SLOTS: usize = 1 << 16;
/// A slot remembers so many of those that have logged in.
const KNOWN_IN_A_SLOT: usize = 4;

#[derive(Debug)]
pub(crate) struct Guesses {
    hasher: RandomState,
    slots: Vec<Slot>,
}

#[derive(Clone, Debug)]
struct Slot {
    /// When the failures so far will have been made up for.
    paid_at: Instant,
    /// Digests, the latest first.
    known: [u32; KNOWN_IN_A_SLOT],
}

impl Guesses {
    pub fn new(now: Instant) -> Self {
        let slot = Slot { paid_at: now, known: Default::default() };
        Self { hasher: RandomState::new(), slots: vec![slot; SLOTS] }
    }

    /// Whether the client may learn at once how its attempt went.
    pub fn may_tell(&mut self, now: Instant, from: IpAddr, user: &str, is_right: bool) -> bool {
        let hash = self.hasher.hash_one((network_of(from), user));
        let (slot, digest) = (&mut self.slots[hash as usize % SLOTS], (hash >> 32) as u32 | 1);
        if let Some(place) = slot.known.iter().position(|&it| it == digest) {
            slot.known[..=place].rotate_right(1);
        } else if slot.paid_at >= now + BETWEEN_GUESSES * BURST {
            return false;
        } else if is_right {
            slot.known.rotate_right(1);
            slot.known[0] = digest;
        } else {
            slot.paid_at = slot.paid_at.max(now) + BETWEEN_GUESSES;
        }
        true
    }
}

/// One machine usually has a whole /64 of IPv6.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
        four @ IpAddr::V4(_) => four,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guesser_is_held_to_its_pace_and_holds_up_nobody_else() {
        let (now, here) = (Instant::now(), IpAddr::from([10, 0, 0, 0]));
        let mut guesses = Guesses::new(now);
        assert!(guesses.may_tell(now, here, "van", true));
        let mut told =
            |at, user| (0..1000).filter(|_| guesses.may_tell(at, here, user, false)).count();
        let later = now + Duration::from_secs(1);
        assert_eq!([told(now, "ops"), told(later, "ops"), told(later, "van")], [50, 10, 1000]);
        assert!(!guesses.may_tell(later, here, "ops", true));
        assert!(guesses.may_tell(later, here, "van", true));
        // Any one of them may share the guesser's slot.
        assert!(["a", "b", "c"].iter().any(|user| guesses.may_tell(later, here, user, true)));
        assert!((1..4).any(|it| guesses.may_tell(later, [10, 0, 0, it].into(), "ops", true)));
    }
}

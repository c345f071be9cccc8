//! Holds the wrong passwords of one address for one user to a pace, on however many connections.
//!
//! They wait in one line. While that is full, a right password fares like a wrong one, or the difference would tell.
//!
//! A user that has logged in from an address may be a fleet, in which some vans have an old password. So its right
//! password passes that line, although a guesser learns from that too, up to a pace ten times as high.
//!
//! Invariant: nobody's failures hold up another user, or another address.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use tokio::time::Instant;

const BETWEEN_GUESSES: Duration = Duration::from_millis(100);
/// So many are answered at once.
const BURST: u32 = 50;
/// The last of them waits for 5 s, which is well within the time that clients allow for a login.
const PLACES_IN_LINE: u32 = 50;
/// For a user at an address from which it has logged in.
const BETWEEN_KNOWN_GUESSES: Duration = Duration::from_millis(10);
const KNOWN_BURST: u32 = 1000;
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
    /// Likewise for the failures of those that are known, at their own pace.
    known_paid_at: Instant,
    /// Digests, the latest first.
    known: [u32; KNOWN_IN_A_SLOT],
}

impl Guesses {
    pub fn new(now: Instant) -> Self {
        let slot = Slot { paid_at: now, known_paid_at: now, known: Default::default() };
        Self { hasher: RandomState::new(), slots: vec![slot; SLOTS] }
    }

    /// How long the client must wait to learn how its attempt went. `None` if it may not learn that at all.
    pub fn attempt(
        &mut self,
        now: Instant,
        from: IpAddr,
        user: &str,
        is_right: bool,
    ) -> Option<Duration> {
        let hash = self.hasher.hash_one((network_of(from), user));
        let (slot, digest) = (&mut self.slots[hash as usize % SLOTS], (hash >> 32) as u32 | 1);
        let owed = slot.paid_at.saturating_duration_since(now) + BETWEEN_GUESSES;
        if let Some(place) = slot.known.iter().position(|&it| it == digest) {
            slot.known[..=place].rotate_right(1);
            let owed = slot.known_paid_at.saturating_duration_since(now) + BETWEEN_KNOWN_GUESSES;
            if owed > BETWEEN_KNOWN_GUESSES * KNOWN_BURST {
                return None;
            } else if is_right {
                return Some(Duration::ZERO);
            }
            slot.known_paid_at = now + owed;
        }
        if owed > BETWEEN_GUESSES * (BURST + PLACES_IN_LINE) {
            None
        } else if is_right {
            slot.known.rotate_right(1);
            slot.known[0] = digest;
            Some(Duration::ZERO)
        } else {
            slot.paid_at = now + owed;
            Some(owed.saturating_sub(BETWEEN_GUESSES * BURST))
        }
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

    const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

    #[test]
    fn a_guesser_is_held_to_its_pace_and_holds_up_nobody_else() {
        let (now, here) = (Instant::now(), IpAddr::from([10, 0, 0, 0]));
        let mut guesses = Guesses::new(now);
        assert_eq!(guesses.attempt(now, here, "van", true), AT_ONCE);
        let mut waits = |at, user| {
            let waits = (0..500).filter_map(|_| guesses.attempt(at, here, user, false));
            Vec::from_iter(waits.map(|it| it.as_millis() / 100))
        };
        let later = now + Duration::from_secs(1);
        assert_eq!(waits(now, "ops"), Vec::from_iter([0; 50].into_iter().chain(1..=50)));
        assert_eq!(waits(later, "ops"), Vec::from_iter(41..=50));
        assert_eq!(waits(later, "van"), Vec::from_iter([0; 50].into_iter().chain(1..=50)));
        let mut is_let_in = |from, user| guesses.attempt(later, from, user, true) == AT_ONCE;
        assert!(is_let_in(here, "van"));
        // Any one of them may share the guesser's slot.
        assert!(["a", "b", "c"].iter().any(|user| is_let_in(here, user)));
        assert!((1..4).any(|it| is_let_in([10, 0, 0, it].into(), "ops")));
        assert_eq!(guesses.attempt(later, here, "ops", true), None);
    }

    #[test]
    fn a_fleet_behind_one_address_logs_in_at_once_though_some_vans_have_an_old_password() {
        let (now, here) = (Instant::now(), IpAddr::from([10, 0, 0, 0]));
        let mut guesses = Guesses::new(now);
        assert!((0..99).all(|_| guesses.attempt(now, here, "van", false).is_some()));
        for van in 0..3000 {
            let is_right = van % 10 < 9;
            assert_eq!(guesses.attempt(now, here, "van", is_right) == AT_ONCE, is_right);
        }
    }

    /// A known issue, so it is expected to fail.
    #[test]
    #[should_panic(expected = "it is hung up on")]
    fn a_right_password_gets_in_beside_old_ones_just_after_a_start() {
        let (now, here) = (Instant::now(), IpAddr::from([10, 0, 0, 0]));
        let mut guesses = Guesses::new(now);
        (0..150).for_each(|_| _ = guesses.attempt(now, here, "van", false));
        assert!(guesses.attempt(now, here, "van", true).is_some(), "it is hung up on");
    }

    #[test]
    fn guesses_are_limited_at_an_address_from_which_their_user_has_logged_in() {
        let (now, here) = (Instant::now(), IpAddr::from([10, 0, 0, 0]));
        let mut guesses = Guesses::new(now);
        assert_eq!(guesses.attempt(now, here, "van", true), AT_ONCE);
        for (seconds, judged, told) in [(0, 1000, 100), (1, 100, 10), (2, 100, 10)] {
            let at = now + Duration::from_secs(seconds);
            let mut verdicts = Vec::new();
            // A guess is judged if the right password would have got in just then.
            while guesses.attempt(at, here, "van", true).is_some() && verdicts.len() < 5000 {
                verdicts.push(guesses.attempt(at, here, "van", false));
            }
            assert_eq!((verdicts.len(), verdicts.iter().flatten().count()), (judged, told));
        }
        // Any one of them may share the guesser's slot.
        let later = now + Duration::from_secs(2);
        assert!(["a", "b"].iter().any(|it| guesses.attempt(later, here, it, true) == AT_ONCE));
    }
}

//! What a producer id says of its producer, besides that it is no other.
//!
//! Every batch bears its id, so whatever broker or replica meets the batch knows this too, and
//! nobody has to remember it. Since cluster version 4:
//!
//! | bits | hold |
//! |---|---|
//! | 62 | whether it has an owner, which it does wherever there are users |
//! | 60 and 61 | its producer's [`Pipelining`]. Both are set in an id that stands for one from before that version |
//! | the rest | its serial number. If it has an owner, the last 22 are a hash of that and the serial number |
//!
//! Invariant: ids with different serial numbers differ.

use twox_hash::XxHash32;

use crate::ProducerId;

const HAS_OWNER: u64 = 1 << 62;
const PIPELINING_AT: u32 = 60;
const ADOPTED: u64 = HAS_OWNER | 0b11 << PIPELINING_AT;
const SERIAL: u64 = (1 << PIPELINING_AT) - 1;
const OWNER_BITS: u32 = 22;
const OWNER: u64 = (1 << OWNER_BITS) - 1;

/// How a producer's batches to one partition follow each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pipelining {
    /// Several may be in flight, so one can overtake another. This is assumed of any client that is
    /// not known to differ.
    Several = 0,
    /// It sends a batch only once the one before has had its last answer.
    OneAtATime = 1,
    /// It has one in flight to each broker, and after an error gives that batch's sequence numbers to
    /// whatever it sends next.
    ReusesSequences = 2,
}

impl ProducerId {
    /// The id that is given out for this serial number.
    #[must_use]
    pub fn issue(self, pipelining: Pipelining, owner: Option<&str>) -> Self {
        let pipelining = (pipelining as u64) << PIPELINING_AT;
        match owner.filter(|_| self.0 <= SERIAL >> OWNER_BITS) {
            Some(owner) => Self(HAS_OWNER | pipelining | self.0 << OWNER_BITS).in_name_of(owner),
            None => Self(pipelining | self.0),
        }
    }

    /// The id under which this user's batches are judged: the same, unless it was given to another.
    ///
    /// The hash needs no secret. To know which id is somebody else's is of no use to a user whose
    /// batches cannot bear it.
    #[must_use]
    #[inline]
    pub fn in_name_of(self, user: &str) -> Self {
        if self.0 & HAS_OWNER == 0 {
            return self;
        }
        let serial = (self.0 & SERIAL) >> OWNER_BITS;
        let seed = XxHash32::oneshot(0, &serial.to_le_bytes());
        Self(self.0 & !OWNER | u64::from(XxHash32::oneshot(seed, user.as_bytes())) & OWNER)
    }

    /// For an id from before cluster version 4. Nobody knows whose it is, so each user gets its own in its place.
    #[must_use]
    pub fn adopted_by(self, user: &str) -> Self {
        match self.0 <= SERIAL >> OWNER_BITS {
            true => Self(ADOPTED | self.0 << OWNER_BITS).in_name_of(user),
            false => self,
        }
    }

    /// The id that this one stands for, if it does.
    #[inline]
    pub fn before_adoption(self) -> Option<Self> {
        (self.0 & ADOPTED == ADOPTED).then_some(Self((self.0 & SERIAL) >> OWNER_BITS))
    }

    #[inline]
    pub fn pipelining(self) -> Pipelining {
        match self.0 >> PIPELINING_AT & 0b11 {
            1 => Pipelining::OneAtATime,
            2 => Pipelining::ReusesSequences,
            _ => Pipelining::Several,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::Pipelining::*;
    use super::*;

    #[test]
    fn no_two_serial_numbers_give_one_id_and_each_id_tells_its_pipelining() {
        let mut ids = BTreeSet::new();
        for serial in [0, 1, 1 << 22, (1 << 38) - 1, 1 << 38, 1 << 50] {
            let mut own = BTreeSet::new();
            for pipelining in [Several, OneAtATime, ReusesSequences] {
                for owner in [None, Some("ann"), Some("bob")] {
                    let id = ProducerId(serial).issue(pipelining, owner);
                    assert!(i64::try_from(id.0).is_ok());
                    assert_eq!(id.pipelining(), pipelining);
                    own.insert(id);
                }
            }
            assert!(own.into_iter().all(|id| ids.insert(id)));
        }
        assert_eq!(ProducerId(7).issue(Several, None), ProducerId(7));
    }

    #[test]
    fn only_its_owners_batches_bear_an_id() {
        for serial in 0..10_000 {
            let id = ProducerId(serial).issue(Several, Some("van-1"));
            assert_eq!(id.in_name_of("van-1"), id);
            assert_ne!(id.in_name_of("van-2"), id);
        }
        assert_eq!(ProducerId(7).in_name_of("van-2"), ProducerId(7), "an older id has no owner");
    }

    /// Ids that are out must go on meaning the same.
    #[test]
    fn the_layout_never_changes() {
        assert_eq!(ProducerId(4097).issue(OneAtATime, Some("van-1")).0, 5_764_607_540_220_424_615);
    }
}

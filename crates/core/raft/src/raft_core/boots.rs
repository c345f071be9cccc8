//! The first fence of I12: a replica hears only the latest boot of each peer that it knows of, and
//! only what was addressed to its own present boot.
//!
//! A *boot* is one run of a replica, from its start to its end. Boot ids are random, so two of them
//! cannot be compared. A boot is adopted only when it answers a challenge that was made after the
//! previous one was adopted: it was alive later, so it is the later one. A delayed message can
//! prompt a challenge, but never displace the living.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::{BootId, BrokerId, Moment};

use crate::message::{Challenge, Message, Rpc};

pub(super) struct Boots {
    own: BootId,
    round_trip: Duration,
    peers: BTreeMap<BrokerId, PeerBoot>,
}

#[derive(Default)]
struct PeerBoot {
    boot_id: Option<BootId>,
    challenge: Challenge,
    /// A burst of stale messages prompts one challenge, not one each.
    quiet_until: Moment,
}

/// What to say to the peer, and to which of its boots. A challenge goes to whichever is there.
type Letter = (Option<BootId>, Rpc);

/// What gets through the fence.
pub(crate) enum Heard {
    /// The peer's adopted boot said this to our present one.
    Said(Rpc),
    /// The adopted boot has answered a challenge.
    SignOfLife,
    /// A boot of the peer has been adopted, perhaps in place of an earlier one.
    NewBoot { is_first: bool },
}

impl Boots {
    pub fn new(own: BootId, round_trip: Duration) -> Self {
        Self { own, round_trip, peers: BTreeMap::new() }
    }

    pub fn own(&self) -> BootId {
        self.own
    }

    pub fn of(&self, peer: BrokerId) -> Option<BootId> {
        self.peers.get(&peer)?.boot_id
    }

    pub fn admit(
        &mut self,
        now: Moment,
        from: BrokerId,
        message: Message,
        out: &mut Vec<Letter>,
    ) -> Option<Heard> {
        let is_adopted = self.of(from) == Some(message.sender);
        let is_for_me = message.receiver == Some(self.own);
        match message.body {
            Rpc::Challenge(challenge) => {
                // Ours goes first. The peer speaks as soon as it has our proof, and would not be
                // heard if its own came after that.
                if !is_adopted {
                    out.push(self.challenge(now, from));
                }
                out.push((Some(message.sender), Rpc::ChallengeResponse(challenge)));
                None
            }
            Rpc::ChallengeResponse(_) if is_for_me && is_adopted => Some(Heard::SignOfLife),
            Rpc::ChallengeResponse(challenge) if is_for_me => {
                self.adopt(from, message.sender, challenge)
            }
            body if is_for_me && is_adopted => Some(Heard::Said(body)),
            _ => {
                self.greet(now, from, out);
                None
            }
        }
    }

    /// Challenges the peer, unless that has just been done. It learns of this boot in passing.
    pub fn greet(&mut self, now: Moment, peer: BrokerId, out: &mut Vec<Letter>) {
        if now >= self.peers.entry(peer).or_default().quiet_until {
            out.push(self.challenge(now, peer));
        }
    }

    pub fn challenge(&mut self, now: Moment, peer: BrokerId) -> Letter {
        let known = self.peers.entry(peer).or_default();
        known.quiet_until = now + self.round_trip;
        (None, Rpc::Challenge(known.challenge))
    }

    fn adopt(&mut self, peer: BrokerId, boot_id: BootId, answered: Challenge) -> Option<Heard> {
        let known = self.peers.entry(peer).or_default();
        if answered != known.challenge {
            return None;
        }
        known.challenge.0 += 1;
        Some(Heard::NewBoot { is_first: known.boot_id.replace(boot_id).is_none() })
    }
}

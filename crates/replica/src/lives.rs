//! The fence of I12: a replica hears only the latest life of each peer that it knows of, and only
//! what was addressed to its own present life.
//!
//! Lives are random, so two of them cannot be compared. A life is adopted only when it answers a
//! challenge that was made after the previous one was adopted: it was alive later, so it is the
//! later one. A delayed message can prompt a challenge, but never displace the living.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_records::{BrokerId, Life, Moment};

use crate::message::{Body, Message};
use crate::{Effect, Replica};

/// How many lives of the challenged peer the challenger has adopted so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Challenge(u64);

#[derive(Default)]
pub(crate) struct Lives(BTreeMap<BrokerId, Acquaintance>);

#[derive(Default)]
struct Acquaintance {
    life: Option<Life>,
    challenge: Challenge,
    /// A burst of stale messages prompts one challenge, not one each.
    quiet_until: Moment,
}

impl Lives {
    pub fn of(&self, peer: BrokerId) -> Option<Life> {
        self.0.get(&peer)?.life
    }
}

impl Replica {
    /// Passes on only what the peer's adopted life said to this life.
    pub(crate) fn admit(&mut self, from: BrokerId, message: Message) -> Option<Body> {
        let is_adopted = self.lives.of(from) == Some(message.sender);
        let is_for_me = message.receiver == Some(self.config.life);
        match message.body {
            Body::Challenge(challenge) => {
                // Ours goes first. The peer speaks as soon as it has our proof, and would not be
                // heard if its own came after that.
                if !is_adopted {
                    self.challenge(from);
                }
                self.post(from, Some(message.sender), Body::Proof(challenge));
            }
            Body::Proof(_) if is_for_me && is_adopted => self.proved_alive(from),
            Body::Proof(challenge) if is_for_me => self.adopt(from, message.sender, challenge),
            body if is_for_me && is_adopted => return Some(body),
            _ => self.greet(from),
        }
        None
    }

    /// Challenges the peer, unless that has just been done. It learns of this life in passing.
    pub(crate) fn greet(&mut self, peer: BrokerId) {
        if self.now >= self.lives.0.entry(peer).or_default().quiet_until {
            self.challenge(peer);
        }
    }

    pub(crate) fn challenge(&mut self, peer: BrokerId) {
        let known = self.lives.0.entry(peer).or_default();
        known.quiet_until = self.now + self.config.timing.round_trip();
        let challenge = known.challenge;
        self.post(peer, None, Body::Challenge(challenge));
    }

    fn adopt(&mut self, peer: BrokerId, life: Life, answered: Challenge) {
        let known = self.lives.0.entry(peer).or_default();
        if answered != known.challenge {
            return;
        }
        known.challenge.0 += 1;
        if known.life.replace(life).is_some() {
            self.on_new_life(peer);
        }
        self.forget_progress(peer);
        self.ask_if_awaited(peer);
        self.canvass_again_if_eager();
    }

    fn post(&mut self, to: BrokerId, receiver: Option<Life>, body: Body) {
        self.effects.push(Effect::Send(to, Message { sender: self.config.life, receiver, body }));
    }
}

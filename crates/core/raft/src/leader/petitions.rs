//! Telling those who ask, and are no voters, that they are not.
//!
//! A removed replica is never sent the entry that removes it, so this is how it finds out. And a
//! mute learner need then not wait for every voter.
//!
//! Invariant: a ruling comes from a leader that a quorum has confirmed since the petition arrived.

use std::collections::BTreeMap;

use weir_types::BrokerId;

use crate::Round;
use crate::local::Local;
use crate::message::{Body, Ruling};

/// Each with the round that must be confirmed first.
#[derive(Default)]
pub(super) struct Petitions(BTreeMap<BrokerId, Round>);

impl Petitions {
    pub fn file(&mut self, local: &mut Local, peer: BrokerId) {
        if !local.store().voters().contains(&peer) {
            self.0.entry(peer).or_insert_with(|| local.confirm());
        }
    }

    pub fn withdraw(&mut self, peer: BrokerId) {
        self.0.remove(&peer);
    }

    /// The membership in force must be committed, and so must an entry of this term.
    pub fn rule(&mut self, local: &mut Local) {
        let confirmed = local.confirmation.confirmed();
        for (peer, _) in self.0.extract_if(.., |_, round| *round <= confirmed) {
            let store = local.store();
            if !store.voters().contains(&peer) {
                let ruling = Ruling {
                    term: local.term(),
                    checkpoint: store.checkpoint.position,
                    commit: store.commit,
                    is_learner: store.membership().learners.contains(&peer),
                };
                local.send(peer, Body::Ruling(ruling));
            }
        }
    }
}

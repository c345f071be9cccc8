//! Membership queries: telling those who ask, and are no voters, that they are not.
//!
//! A removed replica is never sent the entry that removes it, so this is how it finds out. And a
//! mute learner need then not wait for every voter.
//!
//! Invariant: `NotAVoter` comes from a leader that a quorum has confirmed since the query arrived.

use std::collections::BTreeMap;

use weir_types::BrokerId;

use crate::ReadRound;
use crate::message::{NotAVoter, Rpc};
use crate::raft_core::RaftCore;

/// Each with the round that must be confirmed first.
#[derive(Default)]
pub(super) struct MembershipQueries(BTreeMap<BrokerId, ReadRound>);

impl MembershipQueries {
    pub fn add(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        if !raft.store().voters().contains(&peer) {
            self.0.entry(peer).or_insert_with(|| raft.request_read_index());
        }
    }

    pub fn withdraw(&mut self, peer: BrokerId) {
        self.0.remove(&peer);
    }

    /// The membership in force must be committed, and so must an entry of this term.
    pub fn answer(&mut self, raft: &mut RaftCore) {
        let confirmed = raft.read_index.confirmed();
        for (peer, _) in self.0.extract_if(.., |_, round| *round <= confirmed) {
            let store = raft.store();
            if !store.voters().contains(&peer) {
                let answer = NotAVoter {
                    term: raft.term(),
                    checkpoint: store.checkpoint.position,
                    commit: store.commit,
                    is_learner: store.membership().learners.contains(&peer),
                };
                raft.send(peer, Rpc::NotAVoter(answer));
            }
        }
    }
}

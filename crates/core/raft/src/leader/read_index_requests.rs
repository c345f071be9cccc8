//! Telling followers how far the log is committed, so that they can serve reads.
//!
//! Invariant (I4): the answer comes from a leader that a quorum has confirmed since the request was
//! sent, and that has committed an entry of its own term.
//!
//! A request bears its sender's term, so it confirms the leader just as an answer to a heartbeat
//! does. With three voters, those two are a quorum, and the leader answers at once. Any other
//! request waits for a round of the leader's own.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_types::timing::clients;
use weir_types::{BrokerId, Moment, assert_ascending};

use super::followers::is_quorum;
use crate::ReadRound;
use crate::message::Rpc;
use crate::raft_core::RaftCore;

/// Longer than a consumer's usual wait, after which it asks again.
const READERS_STAY_FOR: Duration = Duration::from_secs(2);
assert_ascending!(clients::FETCH_WAIT, READERS_STAY_FOR);

#[derive(Default)]
pub(super) struct ReadIndexRequests {
    waiting: BTreeMap<BrokerId, Waiting>,
    has_readers_until: Moment,
}

struct Waiting {
    theirs: ReadRound,
    /// The leader's own round, which must be confirmed first.
    ours: ReadRound,
}

impl ReadIndexRequests {
    /// The request is of this leader's term. The leader `is_settled` if it has committed an entry
    /// of that term, and the latest membership.
    pub fn add(&mut self, raft: &mut RaftCore, peer: BrokerId, round: ReadRound, is_settled: bool) {
        self.has_readers_until = raft.now + READERS_STAY_FOR;
        let confirmations = usize::from(raft.store().voters().contains(&peer));
        if is_settled && is_quorum(raft, confirmations) {
            return answer(raft, peer, round);
        }
        // A repeat must not replace the first, or a slow round would never end in an answer.
        let wait = || Waiting { theirs: round, ours: raft.request_read_index() };
        self.waiting.entry(peer).or_insert_with(wait);
    }

    /// Its next boot counts its rounds afresh.
    pub fn withdraw(&mut self, peer: BrokerId) {
        self.waiting.remove(&peer);
    }

    pub fn answer_confirmed(&mut self, raft: &mut RaftCore) {
        let confirmed = raft.read_index.confirmed();
        for (peer, waiting) in self.waiting.extract_if(.., |_, it| it.ours <= confirmed) {
            answer(raft, peer, waiting.theirs);
        }
    }

    /// Whether some follower serves readers, who wait for it to hear of each commit.
    pub fn has_readers(&self, now: Moment) -> bool {
        now < self.has_readers_until
    }
}

fn answer(raft: &mut RaftCore, peer: BrokerId, round: ReadRound) {
    let committed = raft.store().committed();
    assert_eq!(committed.term, raft.term(), "a leader knows all commits only after one of its own");
    raft.send(peer, Rpc::ReadIndexResponse { round, commit: committed.index });
}

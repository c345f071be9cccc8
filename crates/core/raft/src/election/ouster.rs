//! Getting rid of a leader that limps: its heartbeats arrive, but another would be clearly quicker.
//!
//! The node says who limps. Such a leader first transfers its leadership, which loses no proposal.
//! But that needs it to run, and its entries to arrive. So a moment later its followers treat it as
//! dead: they drop what it sends, and hold an ordinary election.
//!
//! Invariant: to Raft this is only lost messages. An attempt that fails holds the log up for a
//! timeout, and the leader is then left in peace for several, and twice as many each time.

use weir_types::{BrokerId, Moment, Term};

use crate::raft_core::RaftCore;

#[derive(Default)]
pub(crate) struct Ouster(Option<Attempt>);

struct Attempt {
    leader: BrokerId,
    term: Term,
    began: Moment,
    shuns_from: Moment,
    is_shunning: bool,
    /// How many have failed before it, in this term.
    failures: u32,
}

pub(crate) enum OusterStep {
    /// This replica is the leader that limps.
    Transfer,
    /// Campaign as if this leader had died.
    Shun(BrokerId),
}

impl Ouster {
    pub fn run(&mut self, raft: &RaftCore) -> Option<OusterStep> {
        self.0.take_if(|attempt| attempt.term != raft.term());
        let leader = raft.raft_rs.leader().filter(|it| raft.orders.limping.contains(it))?;
        let Some(attempt) = self.0.as_mut().filter(|attempt| !attempt.is_over(raft)) else {
            let failures = self.0.as_ref().map_or(0, |last| last.failures + 1);
            let (term, began) = (raft.term(), raft.now);
            let shuns_from = began + raft.config.timing.ouster_grace();
            self.0 =
                Some(Attempt { leader, term, began, shuns_from, is_shunning: false, failures });
            return (leader == raft.config.me).then_some(OusterStep::Transfer);
        };
        let is_due = leader != raft.config.me && raft.is_voter() && attempt.may_shun(raft);
        (is_due && !std::mem::replace(&mut attempt.is_shunning, true))
            .then_some(OusterStep::Shun(leader))
    }

    /// Another voter campaigns. It takes a majority at once, and each heard the verdict in its own
    /// time, so this one joins in unless it has just tried. Returns the leader to shun.
    pub fn join(&mut self, raft: &RaftCore) -> Option<BrokerId> {
        let timing = raft.config.timing;
        let attempt = self.0.as_mut().filter(|it| it.term == raft.term())?;
        let has_just_tried =
            attempt.is_shunning && raft.now - attempt.began < timing.ouster_pause();
        let limps = raft.orders.limping.contains(&attempt.leader);
        if has_just_tried || !limps || attempt.leader == raft.config.me || !raft.is_voter() {
            return None;
        }
        (attempt.began, attempt.shuns_from, attempt.is_shunning) = (raft.now, raft.now, true);
        Some(attempt.leader)
    }

    /// Whether to drop this peer's entries and heartbeats.
    pub fn shuns(&self, raft: &RaftCore, peer: BrokerId) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_shunning && it.leader == peer && it.may_shun(raft))
    }
}

impl Attempt {
    fn is_over(&self, raft: &RaftCore) -> bool {
        raft.now - self.began >= raft.config.timing.ouster_pause() * (1 << self.failures.min(3))
    }

    fn may_shun(&self, raft: &RaftCore) -> bool {
        let until = self.shuns_from + raft.config.timing.election_min;
        self.term == raft.term() && (self.shuns_from..until).contains(&raft.now)
    }
}

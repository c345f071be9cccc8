//! What a catalog's only voter does about brokers that it has never heard of.
//!
//! Its disk may be from before the cluster grew, and have started while it heard neither them nor the
//! bucket. Its logs have then gone another way than theirs, perhaps in higher terms. So whenever it
//! begins to run alone, it stores that a fork is possible, until the archive has ruled that out.
//!
//! Invariant (P9): it neither tells a stranger what it leads nor lets it near a log, until the
//! stranger's heartbeat shows a newcomer. If that shows voters that it does not know, it stops.

use weir_log::{Fork, Standing};
use weir_raft::Replica;
use weir_types::{BrokerId, ClusterVersion, LogId, Moment, Term};

use super::Node;
use crate::archive_witness::ArchiveWitness;
use crate::interface::message::BrokerHeartbeat;

pub(super) const FORKED: &str = "old disk: it is from before the other brokers joined, and may have run \
    without them, so it serves nobody; stop this broker, and start it on its newer disk or an empty one";

/// What this process knows of its broker's time as the catalog's only voter.
pub(super) struct Solitude {
    started_as_sole_voter: bool,
    /// It has yet to get its voice, and may then be beginning a fork.
    may_begin_a_fork: bool,
}

impl Solitude {
    pub fn of(catalog: &Replica, me: BrokerId) -> Self {
        let remains = catalog.remains();
        // An incomplete log may be the start of a copy, and so have the voters of long ago.
        let started_as_sole_voter =
            remains.standing != Standing::Incomplete && remains.voters.iter().eq([&me]);
        let was_just_founded =
            !catalog.is_mute() && remains.last.is_some_and(|last| last.term == Term(1));
        Self { started_as_sole_voter, may_begin_a_fork: !was_just_founded }
    }
}

impl Node {
    /// Its logs may have gone another way than the cluster's.
    pub(super) fn is_forked(&self) -> bool {
        self.provenance.fork == Fork::Found
    }

    /// The founder of a larger cluster waits for the others instead, and rejoins by their answers.
    fn may_have_run_alone(&self) -> bool {
        self.solitude.started_as_sole_voter
            && self.copy.catalog.founding().brokers == 1
            && self.provenance.fork != Fork::RuledOut
    }

    fn is_sole_voter(&self) -> bool {
        self.copy.replica.latest_membership().voters.iter().eq([&self.config.me])
    }

    /// Call in the turn in which the catalog's replica gets its voice. One that others have told to be
    /// a learner is on probation until its log shows that.
    pub(super) fn note_running_alone(&mut self) {
        if self.copy.replica.has_rejoined()
            && std::mem::take(&mut self.solitude.may_begin_a_fork)
            && self.is_sole_voter()
            && !self.is_forked()
        {
            self.provenance.fork = Fork::Possible;
        }
    }

    pub(super) fn rule_out_a_fork(&mut self) {
        if self.copy.leading.is_some()
            && self.may_have_run_alone()
            && self.is_sole_voter()
            && !self.is_forked()
            && self.out.version >= ClusterVersion::FOURTH
        {
            self.copy.witness.ask_anyway();
            // Another bucket has nothing newer either.
            if matches!(self.copy.witness, ArchiveWitness::Satisfied)
                && self.bucket_check.may_write(&self.peer_table)
            {
                self.provenance.fork = Fork::RuledOut;
            }
        }
    }

    /// The others may be lost for good. If it hears them again, it stops again.
    pub(super) fn forget_the_fork(&mut self, now: Moment) {
        if self.is_forked() {
            (self.provenance.fork, self.copy.has_news, self.announce_at) =
                (Fork::Possible, true, now);
        }
    }

    fn goes_alone(&self) -> bool {
        (!self.copy.replica.is_mute() || self.may_have_run_alone()) && self.is_sole_voter()
    }

    /// Its copy may not have applied all of its log yet.
    fn is_stranger(&self, broker: BrokerId) -> bool {
        broker != self.config.me
            && !self.copy.catalog.has_heard_of(broker)
            && !self.copy.replica.latest_membership().learners.contains(&broker)
    }

    pub(super) fn is_unheard_stranger(&self, broker: BrokerId) -> bool {
        self.goes_alone()
            && self.is_stranger(broker)
            && !self.peer_table.brokers.contains_key(&broker)
    }

    pub(super) fn shows_a_fork(&self, heartbeat: &BrokerHeartbeat) -> bool {
        let Some(theirs) = heartbeat.broker.holdings.get(&LogId::Catalog) else { return false };
        self.goes_alone()
            && (self.may_have_run_alone() || self.copy.elected_in().is_some())
            && heartbeat.incarnation == self.copy.incarnation()
            && theirs.remains.voters.iter().any(|&it| self.is_stranger(it))
    }

    pub(super) fn look_for_a_fork(&mut self, now: Moment, heartbeat: &BrokerHeartbeat) {
        if self.shows_a_fork(heartbeat) {
            (self.provenance.fork, self.copy.has_news, self.announce_at) = (Fork::Found, true, now);
        }
    }
}

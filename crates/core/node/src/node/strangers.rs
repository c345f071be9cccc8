//! What a catalog's only voter does about brokers that it has never heard of.
//!
//! Its disk may be from before the cluster grew, and have started on a false vouch, or with a bucket
//! that did not know of them. Its logs have then gone another way than theirs, perhaps in higher terms. So whenever it
//! begins to run alone, it stores that a fork is possible, until its own log has other voters. The
//! archive cannot rule that out, since the cluster may have grown while the bucket was down.
//! Only the strangers can: their catalog names the boot in which it took them in. A disk that has not run
//! alone since that boot holds the beginning of their own logs.
//!
//! Invariant (P9): it neither tells a stranger what it leads nor lets it near a log, until the
//! stranger's heartbeat shows a newcomer. If that shows voters that it does not know, it stops.
//! A fork that grew would pass for the cluster, so newcomers also wait for the archive's word.

use std::cmp::Ordering;

use weir_catalog::Command;
use weir_log::{Fork, Standing};
use weir_raft::{Remains, Replica};
use weir_types::{BrokerId, CatalogVersion, Incarnation, LogId, Moment, Term};

use super::Node;
use crate::interface::message::BrokerHeartbeat;

pub(super) const FORKED: &str = "old disk: it is from before the other brokers joined, and may have run \
    without them, so it serves nobody; stop this broker, and start it on its newer disk or an empty one";

/// Whether this is the first start of the broker that founded the cluster, which can be no fork.
pub(super) fn was_just_founded(catalog: &Replica) -> bool {
    !catalog.is_mute() && catalog.remains().last.is_some_and(|last| last.term == Term(1))
}

impl Node {
    /// Its logs may have gone another way than the cluster's.
    pub(super) fn is_forked(&self) -> bool {
        self.provenance.fork == Fork::Found
    }

    pub(super) fn may_be_a_fork(&self) -> bool {
        self.provenance.fork == Fork::Possible
    }

    fn may_have_run_alone(&self) -> bool {
        self.provenance.fork != Fork::RuledOut
    }

    pub(super) fn is_sole_voter(&self) -> bool {
        self.copy.replica.latest_membership().voters.iter().eq([&self.config.me])
    }

    /// Call in the turn in which the catalog's replica gets its voice. One that others have told to be
    /// a learner is on probation until its log shows that.
    pub(super) fn note_running_alone(&mut self) {
        // Nothing runs on a catalog that cannot be read, which has no founders.
        let catalog = &self.copy.catalog;
        let founders = catalog.founding().brokers;
        let can_run = self.copy.replica.has_rejoined() && founders > 0;
        let begins = can_run && std::mem::take(&mut self.may_begin_a_fork);
        let may_be_last_survivor = catalog.incarnation() > Incarnation(0);
        self.provenance.fork = match self.provenance.fork {
            Fork::Found => Fork::Found,
            _ if !self.is_sole_voter() => Fork::RuledOut,
            _ if begins && catalog.brokers_to_start() == 1 => Fork::Possible,
            // The founder of a larger cluster waits for the others instead, and rejoins by their answers.
            _ if founders > 1 && !may_be_last_survivor => Fork::RuledOut,
            unchanged => unchanged,
        };
        match self.provenance.fork {
            Fork::RuledOut => self.provenance.ran_alone_in = None,
            _ if begins => self.provenance.ran_alone_in = Some(self.config.boot_id),
            Fork::Possible | Fork::Found => {}
        }
        if can_run && self.may_have_run_alone() {
            self.copy.witness.ask_despite_the_proof();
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
    pub(super) fn is_stranger(&self, broker: BrokerId) -> bool {
        broker != self.config.me
            && !self.copy.catalog.has_heard_of(broker)
            && !self.copy.replica.latest_membership().learners.contains(&broker)
    }

    /// It may have been taken back since this disk was copied, as a last survivor's peers often are.
    fn has_left(&self, broker: BrokerId) -> bool {
        self.copy.catalog.is_retired(broker)
            && !self.copy.replica.latest_membership().learners.contains(&broker)
    }

    /// A retired broker's disk may still name it as a voter, but has committed only what this log has.
    /// Nor has it applied that retirement, which comes after the voter's removal in the log.
    fn went_on_with_the_retired(&self, theirs: &Remains, applied: CatalogVersion) -> bool {
        let own = &self.copy.replica;
        let Some(checkpoint) = own.checkpoint() else { return false };
        theirs.voters.iter().any(|&it| self.has_left(it))
            && match checkpoint.position.index < theirs.committed.index {
                true => !own.holds(theirs.committed),
                // The catalog beside an incomplete log may be borrowed from the archive.
                false => {
                    theirs.standing != Standing::Incomplete
                        && self.copy.catalog.is_after_the_retirements(applied)
                }
            }
    }

    /// A mute replica takes nobody in anyway, and needs the newcomers' answers to get its voice.
    fn may_not_grow(&self) -> bool {
        self.may_have_run_alone()
            && !self.copy.replica.is_mute()
            && !self.copy.witness.is_satisfied()
    }

    /// A fork knows the cluster by the brokers that it has retired, and by when it did. So it changes
    /// neither until the archive has shown that it is none.
    pub(super) fn would_hide_a_fork(&self, command: &Command) -> bool {
        let (catalog, witness) = (&self.copy.catalog, &self.copy.witness);
        let changes_the_retired = match command.bare() {
            Command::Undrain(broker) => catalog.is_retired(*broker),
            Command::Retire(_) => true,
            _ => false,
        };
        changes_the_retired
            && catalog.may_rest_on_one_broker()
            && self.is_sole_voter()
            && (witness.is_unheard() || witness.objects())
    }

    pub(super) fn keeps_out(&self, broker: BrokerId) -> bool {
        let is_unheard = !self.peer_table.brokers.contains_key(&broker);
        self.goes_alone()
            && match self.is_stranger(broker) {
                true => self.may_not_grow() || is_unheard,
                false => is_unheard && self.has_left(broker),
            }
    }

    pub(super) fn trouble_with_newcomers(&self) -> Option<String> {
        let waits = self.peer_table.brokers.keys().any(|&it| self.keeps_out(it));
        let trouble =
            "catalog: it takes in no new broker until the bucket shows that this disk is current";
        waits.then(|| trouble.into())
    }

    pub(super) fn shows_a_fork(&self, from: BrokerId, heartbeat: &BrokerHeartbeat) -> bool {
        let theirs = heartbeat.broker.holdings.get(&LogId::Catalog);
        let mut voters = theirs.into_iter().flat_map(|it| &it.remains.voters);
        self.goes_alone()
            && (self.may_have_run_alone() || self.copy.elected_in().is_some())
            && match heartbeat.incarnation.cmp(&self.copy.incarnation()) {
                Ordering::Less => false,
                Ordering::Equal => {
                    let applied = heartbeat.broker.catalog_version;
                    voters.any(|&it| self.is_stranger(it))
                        || theirs
                            .is_some_and(|it| self.went_on_with_the_retired(&it.remains, applied))
                }
                // Strangers have revived the catalog. To follow it would drop that log, but no shard's.
                Ordering::Greater => self.is_stranger(from) || self.has_left(from),
            }
    }

    /// A retired broker that still takes itself for a voter shows a fork only once it has applied its log.
    /// Until then it counts as unheard, for a fork would tell it that it is no voter, and so cost it its vote.
    pub(super) fn may_yet_show_a_fork(&self, from: BrokerId, heartbeat: &BrokerHeartbeat) -> bool {
        let theirs = heartbeat.broker.holdings.get(&LogId::Catalog);
        self.may_be_a_fork()
            && self.has_left(from)
            && heartbeat.incarnation == self.copy.incarnation()
            && theirs.is_some_and(|it| it.remains.voters.contains(&from))
    }

    fn is_from_the_boot_that_grew(&self, heartbeat: &BrokerHeartbeat) -> bool {
        self.provenance.fork == Fork::Possible
            && self.may_begin_a_fork
            && self.copy.replica.is_mute()
            && heartbeat.incarnation == self.copy.incarnation()
            && heartbeat.grown_in.is_some_and(|it| self.provenance.ran_alone_in == Some(it))
    }

    pub(super) fn look_for_a_fork(
        &mut self,
        now: Moment,
        from: BrokerId,
        heartbeat: &BrokerHeartbeat,
    ) {
        if self.is_from_the_boot_that_grew(heartbeat) {
            self.provenance.fork = Fork::RuledOut;
        } else if self.shows_a_fork(from, heartbeat) {
            (self.provenance.fork, self.copy.has_news, self.announce_at) = (Fork::Found, true, now);
        }
    }
}

//! How a cluster of one broker takes in others, so that each old copy of its disk can know of them.
//!
//! A newcomer first becomes a learner, then registers, and gets the catalog only once that is archived.
//! A copy from before the first step is then behind the archive, and can seal nothing. A later one waits
//! for its learner.
//!
//! Invariant (P1): no log has a second voter while an old disk of the first broker could pass for the
//! cluster, and seal its own records in place of theirs.

use weir_catalog::{Catalog, Command};
use weir_types::{BrokerId, LogId, Moment};

use super::Node;
use crate::interface::message::Body;
use crate::interface::shard_event::Purpose;

impl Node {
    fn leads_alone(&self) -> bool {
        self.copy.catalog.may_rest_on_one_broker()
            && self.copy.replica.leading().is_some()
            && self.is_sole_voter()
    }

    /// It leads a catalog that has one broker, as far as the archive knows.
    pub(super) fn is_archived_alone(&self) -> bool {
        self.leads_alone() && self.copy.catalog.is_archived_as_single()
    }

    /// The brokers that are to be learners before they register.
    pub(super) fn applicants(&self) -> Vec<BrokerId> {
        let is_open = self.leads_alone() && self.copy.leading.is_some();
        let is_new = |it: BrokerId| it != self.config.me && !self.copy.catalog.has_heard_of(it);
        let heard = self.peer_table.brokers.keys().copied();
        heard.filter(|&it| is_open && is_new(it) && !self.keeps_out(it)).collect()
    }

    /// So that a copy of this disk from this boot can learn that it is no fork. See [`super::strangers`].
    pub(super) fn name_the_boot_that_grows(&mut self, now: Moment) {
        let (boot, catalog) = (self.config.boot_id, &self.copy.catalog);
        let is_due = self.leads_alone()
            && self.provenance.ran_alone_in == Some(boot)
            && catalog.grown_in() != Some(boot)
            && (catalog.brokers().len() > 1 || !self.applicants().is_empty());
        if is_due && !self.copy.proposals.has(Purpose::Growth) {
            self.copy.proposals.propose(now, Command::GrowsIn(boot), Purpose::Growth);
        }
    }

    /// Whether this comes too early from a newcomer, which will send it again.
    pub(super) fn is_premature(&self, from: BrokerId, body: &Body) -> bool {
        self.leads_alone()
            && must_wait(&self.copy.catalog, from)
            && match body {
                Body::Replica(..) => true,
                Body::Propose(_) | Body::Relayed(_) => {
                    self.is_stranger(from) || self.copy.catalog.is_growth_unarchived()
                }
                _ => false,
            }
    }

    /// A learner that it met while it was mute would take entries without being heard.
    pub(super) fn withhold_the_catalog(&mut self) {
        if self.leads_alone() {
            let catalog = &self.copy.catalog;
            self.out.outbox.messages.retain(|(to, it)| {
                !matches!(it.body, Body::Replica(LogId::Catalog, ..)) || !must_wait(catalog, *to)
            });
        }
    }

    pub(super) fn trouble_with_growth(&self) -> Option<String> {
        let trouble = "catalog: it takes in no new broker until the bucket has recorded that";
        (self.is_archived_alone() && self.copy.catalog.is_growth_unarchived())
            .then(|| trouble.into())
    }
}

/// Whether a sole voter keeps its logs from that broker.
fn must_wait(catalog: &Catalog, broker: BrokerId) -> bool {
    !catalog.is_retired(broker)
        && (catalog.is_archived_as_single() || !catalog.has_heard_of(broker))
}

//! The cluster version, which says what the brokers may write (docs/upgrades.md).
//!
//! Invariant: it only rises, and never beyond what a registered broker's build knows.

use weir_types::{CatalogVersion, ClusterVersion, ProducerId};

use crate::catalog::Writes;
use crate::command::Accepted;
use crate::{Catalog, Rejection};

impl Catalog {
    /// A command that does something new, or does it in a new way, must look at this first: until it
    /// rises, brokers of an older build apply the same commands.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Whether the id may have been given out before ids said anything of their producers.
    pub fn is_old_producer(&self, id: ProducerId) -> bool {
        id < self.old_producers_end
    }

    pub(crate) fn upgrade(
        &mut self,
        to: ClusterVersion,
        version: CatalogVersion,
    ) -> Result<Accepted, Rejection> {
        if to <= self.cluster_version {
            return Ok(Accepted::Unchanged);
        }
        // One that is down counts too. It would not be let back in.
        if let Some((&broker, info)) = self.brokers.iter().find(|(_, info)| info.knows < to) {
            return Err(Rejection::BrokerTooOld { broker, knows: info.knows, needed: to });
        }
        // Each shard must hear of it.
        self.assignments_version = version;
        let begins_holds =
            to.holds_after_disasters() && !self.cluster_version.holds_after_disasters();
        if begins_holds {
            self.ask_for_transactional_inputs(version);
        }
        if to.continues_offsets_of_names() && !self.cluster_version.continues_offsets_of_names() {
            self.note_names_of_deleted_topics();
        }
        if to.trims_extents() && !self.cluster_version.trims_extents() {
            let history = std::sync::Arc::make_mut(&mut self.history);
            for shard in Vec::from_iter(history.shards()) {
                // Its earlier sweeps did not say in which extents they ended.
                if history.holdings_in(shard).any(|it| 0 < it.swept.0 && it.swept < it.end) {
                    history.plan_erasure_everywhere(shard);
                }
            }
        }
        self.cluster_version = to;
        // The shards will go on from that disaster at this version, whose groups rely on the hold.
        let is_unannounced = self.log_ends().len() < self.log_ends.len();
        if begins_holds && (is_unannounced || matches!(self.writes, Writes::AwaitResume { .. })) {
            self.hold_transactions();
        }
        self.forget_changes_but_of_access(version);
        Ok(Accepted::DONE)
    }
}

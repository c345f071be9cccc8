//! Lets a transaction's offsets through only where no trim can pass them by, and no hold forbids them.
//!
//! Invariant: the check is the last before the coordinator, and goes by the same copy of the catalog from
//! which this leader learns of disasters. So no commit that has waited gets past a hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_catalog::{Catalog, Command};
use weir_group::{Commit, GroupRefusal};
use weir_machine::interface::shard_event::Purpose;
use weir_shard::Shard;
use weir_types::{Moment, ShardId, Ticket, TopicId};

use super::unlisted_inputs::UnlistedInputs;
use crate::turn::Turn;

const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub(crate) struct TransactionalCommits {
    shard: ShardId,
    /// The topics of those that were let through, and may not be in the ledger yet.
    unanswered: BTreeMap<Ticket, BTreeSet<TopicId>>,
    propose_at: Moment,
}

impl TransactionalCommits {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, unanswered: BTreeMap::new(), propose_at: Moment::START }
    }

    pub fn admit(
        &mut self,
        Turn { now, catalog, .. }: &Turn,
        shard: &Shard,
        inputs: &mut UnlistedInputs,
        (ticket, commit): (Ticket, &Commit),
    ) -> Result<(), GroupRefusal> {
        let partitions = commit.offsets.iter().map(|(partition, _)| *partition);
        let are_guarded = inputs.are_guarded(*now, catalog, partitions.clone());
        if catalog.transactions_held_since().is_some() {
            // Every client aborts its transaction at this, so none keeps readers waiting.
            return Err(GroupRefusal::UnknownMember);
        }
        if !are_guarded || lags_behind(catalog, shard) {
            return Err(GroupRefusal::Busy);
        }
        self.unanswered.insert(ticket, partitions.map(|it| it.topic).collect());
        Ok(())
    }

    pub fn answered(&mut self, ticket: Ticket) {
        self.unanswered.remove(&ticket);
    }

    /// After the upgrade or a revival, lists all the topics in which this shard has taken such offsets.
    /// The log must know of that first, so that no later leader goes by what it may have lost.
    pub fn complete_the_listing(&mut self, turn: &mut Turn, shard: &Shard) {
        let (catalog, state) = (turn.catalog, shard.transactions());
        let completes = catalog.transactional_inputs_incomplete_since(self.shard);
        let is_logged =
            |since| shard.adopted() >= since && state.ends_seen() >= catalog.count_of_log_ends();
        if turn.now < self.propose_at || !completes.is_some_and(is_logged) {
            return;
        }
        self.propose_at = turn.now + PROPOSE_AGAIN_AFTER;
        let in_flight = self.unanswered.values().flatten().copied();
        let topics = in_flight.chain(state.inputs()).chain(shard.groups().topics_with_holds());
        let (shard, topics) = (self.shard, topics.collect());
        let list = Command::ListTransactionalInputs { shard, topics, completes };
        turn.out.propose(list, Purpose::Unwatched);
    }
}

/// The log knows of a disaster or an upgrade that this copy of the catalog lacks.
fn lags_behind(catalog: &Catalog, shard: &Shard) -> bool {
    shard.is_at_version_7()
        && (!catalog.cluster_version().holds_after_disasters()
            || catalog.log_ends().len() < shard.transactions().ends_seen()
            || catalog.is_revived_by(shard.adopted()))
}

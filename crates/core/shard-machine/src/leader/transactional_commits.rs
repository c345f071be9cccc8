//! Lets a transaction's offsets through only where the catalog allows them, and tells it of their topics.
//!
//! Invariant: the check is the last before the coordinator, and goes by the same copy of the catalog from
//! which this leader learns of disasters. So no commit that has waited gets past a hold.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_catalog::{Catalog, Command};
use weir_group::{Commit, GroupRefusal, KnownTopics};
use weir_machine::interface::shard_event::Purpose;
use weir_shard::Shard;
use weir_types::{Moment, ShardId, Ticket, TopicId};

use crate::turn::Turn;

const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(200);

pub(crate) struct TransactionalCommits {
    shard: ShardId,
    /// Those that were let through, and may not be in the ledger yet.
    unanswered: BTreeSet<Ticket>,
    /// Topics that the catalog has yet to be told of.
    unlisted: BTreeSet<TopicId>,
    propose_at: Moment,
}

impl TransactionalCommits {
    pub fn new(shard: ShardId) -> Self {
        let (unanswered, unlisted) = Default::default();
        Self { shard, unanswered, unlisted, propose_at: Moment::START }
    }

    pub fn admit(
        &mut self,
        catalog: &Catalog,
        shard: &Shard,
        ticket: Ticket,
        commit: &Commit,
    ) -> Result<(), GroupRefusal> {
        if commit.transactor.is_none() || commit.offsets.is_empty() {
            return Ok(());
        }
        let topics = commit.offsets.iter().map(|(partition, _)| partition.topic);
        let topics = topics.filter(|&it| !catalog.is_purged(it));
        let is_admitted = catalog.admits_transactional_inputs(topics.clone(), self.shard);
        if !is_admitted {
            self.unlisted
                .extend(topics.filter(|&it| !catalog.lists_transactional_input(it, self.shard)));
        }
        if catalog.transactions_held_since().is_some() {
            // Every client aborts its transaction at this, so none keeps readers waiting.
            return Err(GroupRefusal::UnknownMember);
        }
        if !is_admitted || lags_behind(catalog, shard) {
            return Err(GroupRefusal::Busy);
        }
        self.unanswered.insert(ticket);
        Ok(())
    }

    pub fn answered(&mut self, ticket: Ticket) {
        self.unanswered.remove(&ticket);
    }

    /// A proposal that is lost is made again, since the client repeats its commit.
    pub fn tell_the_catalog(&mut self, turn: &mut Turn, shard: &Shard) {
        if turn.now < self.propose_at {
            return;
        }
        let completes = turn.catalog.transactional_inputs_incomplete_since(self.shard);
        let completes =
            completes.filter(|&since| shard.adopted() >= since && self.unanswered.is_empty());
        if completes.is_none() && self.unlisted.is_empty() {
            return;
        }
        let mut topics = std::mem::take(&mut self.unlisted);
        if completes.is_some() {
            topics.extend(shard.transactions().inputs().chain(shard.groups().topics_with_holds()));
        }
        self.propose_at = turn.now + PROPOSE_AGAIN_AFTER;
        let list = Command::ListTransactionalInputs { shard: self.shard, topics, completes };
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

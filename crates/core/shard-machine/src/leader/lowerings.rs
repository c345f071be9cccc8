//! The groups that an outsider has taken back, until the bucket has that.
//!
//! Such a commit is confirmed only once it is sealed. Its repeat lowers nothing, so it would be confirmed at once.
//!
//! Invariant: until that seal, this leader answers each outsider's commit in the group as one that lowers it.

use std::collections::BTreeMap;

use weir_catalog::Catalog;
use weir_group::{GroupReply, GroupRequest};
use weir_shard::Shard;
use weir_types::{Incarnation, LogIndex, ShardId, Ticket};

pub(super) struct Lowerings {
    shard: ShardId,
    incarnation: Incarnation,
    /// The group of each outsider's commit that is unanswered.
    asked: BTreeMap<Ticket, String>,
    /// How far the log must be sealed for each group.
    unsealed: BTreeMap<String, LogIndex>,
    prune_at: usize,
}

impl Lowerings {
    pub fn new(shard: ShardId, incarnation: Incarnation) -> Self {
        Self { shard, incarnation, asked: BTreeMap::new(), unsealed: BTreeMap::new(), prune_at: 0 }
    }

    pub fn asked(&mut self, ticket: Ticket, request: &GroupRequest) {
        if let GroupRequest::Commit(commit) = request
            && commit.caller.is_none()
            && commit.transactor.is_none()
        {
            self.asked.insert(ticket, commit.group.clone());
        }
    }

    pub fn answer(
        &mut self,
        catalog: &Catalog,
        shard: &Shard,
        ticket: Ticket,
        reply: GroupReply,
    ) -> GroupReply {
        let Some(group) = self.asked.remove(&ticket) else { return reply };
        let sealed = catalog.sealed_through(self.shard, self.incarnation);
        let is_unsealed = |through: &LogIndex| sealed.is_some_and(|it| it < *through);
        match reply {
            GroupReply::Lowered(_) => {
                if self.unsealed.len() >= self.prune_at {
                    let exists = |name: &str| shard.groups().offsets(name).next().is_some();
                    self.unsealed.retain(|name, it| is_unsealed(it) && exists(name));
                    self.prune_at = 2 * self.unsealed.len();
                }
                self.unsealed.insert(group, shard.seal_of_the_present());
                reply
            }
            GroupReply::Each(results) if self.unsealed.get(&group).is_some_and(is_unsealed) => {
                GroupReply::Lowered(results)
            }
            reply => reply,
        }
    }
}

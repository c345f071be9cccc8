//! Has an outsider's commit wait for the bucket while an earlier one that took its group back is not there yet.
//!
//! Such a commit is confirmed only once it is sealed. Its repeat lowers nothing, so it would be confirmed at once.
//! A higher commit waits too, since a tool's second try may work out a later position.
//!
//! Invariant: until that seal, every leader answers each outsider's commit in the group as one that lowers it.

use std::collections::BTreeMap;

use weir_group::{GroupReply, GroupRequest};
use weir_shard::Shard;
use weir_types::{Incarnation, ShardId, Ticket};

use crate::turn::Turn;

pub(super) struct Lowerings {
    shard: ShardId,
    incarnation: Incarnation,
    /// The group of each outsider's commit that is unanswered.
    asked: BTreeMap<Ticket, String>,
}

impl Lowerings {
    pub fn new(shard: ShardId, incarnation: Incarnation) -> Self {
        Self { shard, incarnation, asked: BTreeMap::new() }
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
        turn: &Turn,
        shard: &Shard,
        ticket: Ticket,
        reply: GroupReply,
    ) -> GroupReply {
        let Some(group) = self.asked.remove(&ticket) else { return reply };
        let sealed = turn.catalog.sealed_through(self.shard, self.incarnation);
        match reply {
            GroupReply::Each(results)
                if sealed.is_some_and(|it| shard.is_lowered_after(&group, it)) =>
            {
                GroupReply::Lowered(results)
            }
            reply => reply,
        }
    }
}

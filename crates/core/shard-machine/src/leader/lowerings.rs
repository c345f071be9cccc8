//! Has an outsider's commit wait for the bucket while an earlier one that took its group back is not there yet.
//!
//! Such a commit is confirmed only once it is sealed. Its repeat lowers nothing, so it would be confirmed at once.
//! A later commit waits too, but not through an outage, which would stop a consumer that has only gone on reading.
//!
//! Invariant: until that seal, every leader answers a repeat as a commit that lowers the group.

use std::collections::BTreeMap;

use weir_group::{GroupReply, GroupRequest, KnownTopics};
use weir_shard::Shard;
use weir_types::{Incarnation, ShardId, Ticket};

use crate::turn::Turn;

pub(super) struct Lowerings {
    shard: ShardId,
    incarnation: Incarnation,
    /// The group of each outsider's commit that is unanswered, and may have to wait.
    asked: BTreeMap<Ticket, String>,
}

impl Lowerings {
    pub fn new(shard: ShardId, incarnation: Incarnation) -> Self {
        Self { shard, incarnation, asked: BTreeMap::new() }
    }

    pub fn asked(&mut self, turn: &Turn, shard: &Shard, ticket: Ticket, request: &GroupRequest) {
        let GroupRequest::Commit(commit) = request else { return };
        let goes_on = || {
            commit.offsets.iter().any(|(id, new)| {
                let old = shard.groups().committed(&commit.group, *id).cloned();
                old.is_none_or(|it| it.as_read(turn.catalog.log_start(*id)).offset < new.offset)
            })
        };
        if commit.caller.is_none()
            && commit.transactor.is_none()
            && (turn.view.is_archiving() || !goes_on())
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

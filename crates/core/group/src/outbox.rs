//! What a coordinator wants done, and what it has to do when the log answers.
//!
//! Invariant: every proposal has one entry here until it is applied or refused.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_types::{Moment, Ticket};

use crate::metadata_pace::MetadataPace;
use crate::version_6::lapsed::Lapsed;
use crate::{AssignmentJob, ChangeId, Charge, GroupChange, GroupOutcome, GroupRefusal, GroupReply};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupEffect {
    Reply(Ticket, GroupReply),
    /// Proposals must enter the log in the order given: that order is what fences a commit.
    Propose(ChangeId, GroupChange),
    /// To be run on another thread. Its result goes to [`crate::Coordinator::assigned`].
    Assign(AssignmentJob),
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub effects: Vec<GroupEffect>,
    pub awaited: BTreeMap<ChangeId, Awaited>,
    pub version: weir_types::ClusterVersion,
    /// What the shard's groups may weigh.
    pub limit: usize,
    /// The weight of the metadata writes among `effects`.
    pub group_metadata_bytes: usize,
    pub metadata_pace: MetadataPace,
    /// The last group that had no room for new topics or partitions, and until when that is news.
    pub short_of_room: Option<(Arc<str>, Moment)>,
    /// Only at cluster version 6.
    pub lapsed: Option<Lapsed>,
    proposals: u64,
}

/// Who waits for a proposal.
pub(crate) enum Awaited {
    /// A change of the group's members.
    Members {
        group: String,
    },
    Nobody,
    /// Members that have left. That holds even if the log refuses, and then the roll call tries again.
    Farewells(Vec<(Ticket, GroupReply)>),
    Whole(Ticket),
    /// The change begins with the items that are still `Ok` in `screened`.
    Items {
        ticket: Ticket,
        screened: Vec<Result<(), GroupRefusal>>,
    },
    /// Likewise, for an outsider who takes the group back.
    Lowering {
        ticket: Ticket,
        screened: Vec<Result<(), GroupRefusal>>,
    },
    /// Likewise, but the answer puts its member out, and so also waits for the group's next roll call.
    Expulsion {
        group: String,
        ticket: Ticket,
        screened: Vec<Result<(), GroupRefusal>>,
    },
}

impl Outbox {
    pub fn reply(&mut self, ticket: Ticket, reply: GroupReply) {
        self.effects.push(GroupEffect::Reply(ticket, reply));
    }

    pub fn refuse(&mut self, ticket: Ticket, refusal: GroupRefusal) {
        self.reply(ticket, GroupReply::Refused(refusal));
    }

    pub fn charge(&self, user: String) -> Charge {
        Charge { user, limit: self.limit }
    }

    pub fn propose(&mut self, change: GroupChange, awaited: Awaited) -> ChangeId {
        self.group_metadata_bytes += match &change {
            GroupChange::GroupMetadata { group_metadata, .. } => group_metadata.weight(),
            GroupChange::Consumers { change, .. } => change.bytes(),
            _ => 0,
        };
        self.proposals += 1;
        let id = ChangeId(self.proposals);
        self.awaited.insert(id, awaited);
        self.effects.push(GroupEffect::Propose(id, change));
        id
    }

    /// Answers a client that waited for a change.
    pub fn conclude(&mut self, awaited: Awaited, outcome: GroupOutcome) {
        match (awaited, outcome) {
            (Awaited::Members { .. } | Awaited::Nobody, _) => {}
            (Awaited::Farewells(farewells), _) => {
                farewells.into_iter().for_each(|(ticket, reply)| self.reply(ticket, reply));
            }
            (Awaited::Whole(ticket), GroupOutcome::Refused(refusal)) => {
                self.refuse(ticket, refusal)
            }
            (Awaited::Whole(ticket), _) => self.reply(ticket, GroupReply::Done),
            (Awaited::Lowering { ticket, screened }, outcome) => {
                let reply = match Awaited::answer_to_items(screened, outcome) {
                    GroupReply::Each(results) => GroupReply::Lowered(results),
                    refused => refused,
                };
                self.reply(ticket, reply)
            }
            (
                Awaited::Items { ticket, screened } | Awaited::Expulsion { ticket, screened, .. },
                outcome,
            ) => self.reply(ticket, Awaited::answer_to_items(screened, outcome)),
        }
    }
}

impl Awaited {
    pub fn answer_to_items(
        mut screened: Vec<Result<(), GroupRefusal>>,
        outcome: GroupOutcome,
    ) -> GroupReply {
        if let GroupOutcome::Refused(refusal) = outcome {
            return GroupReply::Refused(refusal);
        } else if let GroupOutcome::Each(results) = outcome {
            let proposed = screened.iter_mut().filter(|item| item.is_ok());
            proposed.zip(results).for_each(|(item, result)| *item = result);
        }
        GroupReply::Each(screened)
    }

    pub fn tickets(&self) -> Vec<Ticket> {
        match self {
            Self::Members { .. } | Self::Nobody => Vec::new(),
            Self::Farewells(farewells) => farewells.iter().map(|(ticket, _)| *ticket).collect(),
            Self::Whole(ticket)
            | Self::Items { ticket, .. }
            | Self::Lowering { ticket, .. }
            | Self::Expulsion { ticket, .. } => {
                vec![*ticket]
            }
        }
    }
}

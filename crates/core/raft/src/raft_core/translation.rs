//! Our words in the messages of raft-rs, and its messages in our words.

use raft::eraftpb::{self as pb, MessageType};
use weir_log::Entry;
use weir_types::{BrokerId, LogIndex, Position, Term};

use super::LogStore;
use crate::message::{AppendRejected, Campaign, Piece, Rpc, VoteRequest, VoteResponse};

/// What raft-rs is told.
pub(crate) enum RaftInput {
    /// From the replica itself: campaign.
    TimedOut,
    /// From its leader, who transfers leadership.
    TimeoutNow,
    VoteRequest {
        campaign: Campaign,
        last: Position,
        has_live_leader: bool,
    },
    VoteResponse {
        campaign: Campaign,
        granted: bool,
    },
    HeartbeatRequest {
        commit: LogIndex,
    },
    AppendRequest {
        commit: LogIndex,
        piece: Piece,
    },
    HeartbeatResponse,
    AppendAccepted {
        through: LogIndex,
    },
    AppendRejected {
        after: LogIndex,
        hint: Position,
    },
}

/// What raft-rs wants sent.
pub(super) enum RaftOutput {
    Message(Rpc),
    Shipment(Shipment),
}

/// What only a leader sends, and must keep account of.
pub(crate) enum Shipment {
    Entries(Piece),
    Checkpoint,
}

impl RaftInput {
    pub(super) fn to_message(&self, from: BrokerId, term: Term) -> pb::Message {
        let bare = |msg_type| pb::Message {
            msg_type,
            from: id_of(from),
            term: term.0,
            ..pb::Message::default()
        };
        let about = |msg_type, position: Position| pb::Message {
            log_term: position.term.0,
            index: position.index.0,
            ..bare(msg_type)
        };
        match *self {
            Self::TimedOut => bare(MessageType::MsgHup),
            Self::TimeoutNow => bare(MessageType::MsgTimeoutNow),
            Self::VoteRequest { campaign, last, .. } => match campaign {
                Campaign::PreVote => about(MessageType::MsgRequestPreVote, last),
                Campaign::Election => about(MessageType::MsgRequestVote, last),
                Campaign::Transfer => pb::Message {
                    context: raft::CAMPAIGN_TRANSFER.into(),
                    ..about(MessageType::MsgRequestVote, last)
                },
            },
            Self::VoteResponse { campaign: Campaign::PreVote, granted } => {
                pb::Message { reject: !granted, ..bare(MessageType::MsgRequestPreVoteResponse) }
            }
            Self::VoteResponse { granted, .. } => {
                pb::Message { reject: !granted, ..bare(MessageType::MsgRequestVoteResponse) }
            }
            Self::HeartbeatRequest { commit } => {
                pb::Message { commit: commit.0, ..bare(MessageType::MsgHeartbeat) }
            }
            Self::AppendRequest { commit, ref piece } => pb::Message {
                commit: commit.0,
                entries: piece.entries.iter().map(|entry| stub(entry.position)).collect(),
                ..about(MessageType::MsgAppend, piece.after)
            },
            Self::HeartbeatResponse => bare(MessageType::MsgHeartbeatResponse),
            Self::AppendAccepted { through } => {
                pb::Message { index: through.0, ..bare(MessageType::MsgAppendResponse) }
            }
            Self::AppendRejected { after, hint } => pb::Message {
                reject: true,
                index: after.0,
                log_term: hint.term.0,
                reject_hint: hint.index.0,
                ..bare(MessageType::MsgAppendResponse)
            },
        }
    }
}

impl RaftOutput {
    /// An append takes the `offered` entries in place of its stubs.
    pub fn of(message: &pb::Message, store: &LogStore, offered: &mut Vec<Entry>) -> Option<Self> {
        let (term, index) = (Term(message.term), LogIndex(message.index));
        let position = Position { term: Term(message.log_term), index };
        let request = |campaign| {
            Self::Message(Rpc::VoteRequest(VoteRequest { term, campaign, last: position }))
        };
        let vote = |campaign| {
            Self::Message(Rpc::VoteResponse(VoteResponse {
                term,
                campaign,
                granted: !message.reject,
            }))
        };
        Some(match message.msg_type {
            MessageType::MsgRequestPreVote => request(Campaign::PreVote),
            MessageType::MsgRequestVote if message.context.is_empty() => {
                request(Campaign::Election)
            }
            MessageType::MsgRequestVote => request(Campaign::Transfer),
            MessageType::MsgRequestPreVoteResponse => vote(Campaign::PreVote),
            MessageType::MsgRequestVoteResponse => vote(Campaign::Election),
            MessageType::MsgAppendResponse if message.reject => {
                let hint = Position { index: LogIndex(message.reject_hint), ..position };
                Self::Message(Rpc::AppendRejected(AppendRejected { term, after: index, hint }))
            }
            MessageType::MsgAppendResponse => {
                Self::Message(Rpc::AppendAccepted { term, through: index })
            }
            MessageType::MsgAppend => {
                let entries = match message.entries.last() {
                    None => Vec::new(),
                    // A new leader's first entry, which raft-rs sends unasked.
                    Some(last) if offered.is_empty() => {
                        store.cache.piece(index.next(), LogIndex(last.index), u64::MAX)?
                    }
                    Some(_) => std::mem::take(offered),
                };
                Self::Shipment(Shipment::Entries(Piece { after: position, entries }))
            }
            MessageType::MsgSnapshot => Self::Shipment(Shipment::Checkpoint),
            // Heartbeats are answered in `following`, with more than raft-rs would say.
            _ => return None,
        })
    }
}

/// An entry as raft-rs sees it.
pub(super) fn stub(position: Position) -> pb::Entry {
    pb::Entry { term: position.term.0, index: position.index.0, ..pb::Entry::default() }
}

/// raft-rs reserves id 0.
pub(super) fn id_of(broker: BrokerId) -> u64 {
    u64::from(broker.0) + 1
}

pub(super) fn broker_of(id: u64) -> Option<BrokerId> {
    Some(BrokerId(u16::try_from(id.checked_sub(1)?).ok()?))
}

//! Our words in the library's messages, and its messages in our words.

use raft::eraftpb::{self as pb, MessageType};
use weir_types::{BrokerId, LogIndex, Position, Term};
use weir_wal::Entry;

use super::Store;
use crate::message::{Ballot, Body, Canvass, Choice, Mismatch, Piece};

/// What the library is told.
pub(crate) enum Input {
    /// From the replica itself: stand for election.
    TimedOut,
    /// From its leader, who hands over.
    Stand,
    Canvass {
        ballot: Ballot,
        last: Position,
        is_loyal: bool,
    },
    Vote {
        ballot: Ballot,
        granted: bool,
    },
    Heartbeat {
        commit: LogIndex,
    },
    Append {
        commit: LogIndex,
        piece: Piece,
    },
    Alive,
    Appended {
        through: LogIndex,
    },
    Mismatch {
        after: LogIndex,
        guess: Position,
    },
}

/// What the library wants sent.
pub(super) enum Output {
    Message(Body),
    Shipment(Shipment),
}

/// What only a leader sends, and must keep account of.
pub(crate) enum Shipment {
    Entries(Piece),
    Checkpoint,
}

impl Input {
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
            Self::Stand => bare(MessageType::MsgTimeoutNow),
            Self::Canvass { ballot, last, .. } => match ballot {
                Ballot::Trial => about(MessageType::MsgRequestPreVote, last),
                Ballot::Real => about(MessageType::MsgRequestVote, last),
                Ballot::HandOver => pb::Message {
                    context: raft::CAMPAIGN_TRANSFER.into(),
                    ..about(MessageType::MsgRequestVote, last)
                },
            },
            Self::Vote { ballot: Ballot::Trial, granted } => {
                pb::Message { reject: !granted, ..bare(MessageType::MsgRequestPreVoteResponse) }
            }
            Self::Vote { granted, .. } => {
                pb::Message { reject: !granted, ..bare(MessageType::MsgRequestVoteResponse) }
            }
            Self::Heartbeat { commit } => {
                pb::Message { commit: commit.0, ..bare(MessageType::MsgHeartbeat) }
            }
            Self::Append { commit, ref piece } => pb::Message {
                commit: commit.0,
                entries: piece.entries.iter().map(|entry| stub(entry.position)).collect(),
                ..about(MessageType::MsgAppend, piece.after)
            },
            Self::Alive => bare(MessageType::MsgHeartbeatResponse),
            Self::Appended { through } => {
                pb::Message { index: through.0, ..bare(MessageType::MsgAppendResponse) }
            }
            Self::Mismatch { after, guess } => pb::Message {
                reject: true,
                index: after.0,
                log_term: guess.term.0,
                reject_hint: guess.index.0,
                ..bare(MessageType::MsgAppendResponse)
            },
        }
    }
}

impl Output {
    /// An append takes the `offered` entries in place of its stubs.
    pub fn of(message: &pb::Message, store: &Store, offered: &mut Vec<Entry>) -> Option<Self> {
        let (term, index) = (Term(message.term), LogIndex(message.index));
        let position = Position { term: Term(message.log_term), index };
        let canvass =
            |ballot| Self::Message(Body::Canvass(Canvass { term, ballot, last: position }));
        let vote =
            |ballot| Self::Message(Body::Vote(Choice { term, ballot, granted: !message.reject }));
        Some(match message.msg_type {
            MessageType::MsgRequestPreVote => canvass(Ballot::Trial),
            MessageType::MsgRequestVote if message.context.is_empty() => canvass(Ballot::Real),
            MessageType::MsgRequestVote => canvass(Ballot::HandOver),
            MessageType::MsgRequestPreVoteResponse => vote(Ballot::Trial),
            MessageType::MsgRequestVoteResponse => vote(Ballot::Real),
            MessageType::MsgAppendResponse if message.reject => {
                let guess = Position { index: LogIndex(message.reject_hint), ..position };
                Self::Message(Body::Mismatch(Mismatch { term, after: index, guess }))
            }
            MessageType::MsgAppendResponse => {
                Self::Message(Body::Appended { term, through: index })
            }
            MessageType::MsgAppend => {
                let entries = match message.entries.last() {
                    None => Vec::new(),
                    // A new leader's first entry, which the library sends unasked.
                    Some(last) if offered.is_empty() => {
                        store.cache.piece(index.next(), LogIndex(last.index), u64::MAX)?
                    }
                    Some(_) => std::mem::take(offered),
                };
                Self::Shipment(Shipment::Entries(Piece { after: position, entries }))
            }
            MessageType::MsgSnapshot => Self::Shipment(Shipment::Checkpoint),
            // Heartbeats are answered in `following`, with more than the library would say.
            _ => return None,
        })
    }
}

/// An entry as the library sees it.
pub(super) fn stub(position: Position) -> pb::Entry {
    pb::Entry { term: position.term.0, index: position.index.0, ..pb::Entry::default() }
}

/// The library reserves id 0.
pub(super) fn id_of(broker: BrokerId) -> u64 {
    u64::from(broker.0) + 1
}

pub(super) fn broker_of(id: u64) -> Option<BrokerId> {
    Some(BrokerId(u16::try_from(id.checked_sub(1)?).ok()?))
}

//! What replicas say to each other, and how it is framed.
//!
//! A frame is the length of a head, the head (versioned `postcard`), and then the entries' data or
//! the checkpoint's state, which are never copied. The transport adds the checksum.
//!
//! Invariant: a message that `decode` returns is well formed in itself. Whether it fits the
//! receiver's log is checked where it is handled.

use std::time::Duration;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use weir_log::{Checkpoint, Entry, EntryKind, Membership};
use weir_records::encoding::{self, Undecodable};
use weir_records::{Life, LogIndex, Position, Term};

use crate::Round;
use crate::census::Testimony;
use crate::copy::NextPiece;
use crate::lives::Challenge;
use crate::rejoin::Nonce;

/// No real term or index comes near this, so arithmetic on one from the network cannot overflow.
const CEILING: u64 = 1 << 62;

#[derive(Clone, Debug)]
pub struct Message {
    pub(crate) sender: Life,
    /// Only a challenge goes to whichever life is there.
    pub(crate) receiver: Option<Life>,
    pub(crate) body: Body,
}

/// Each lane has its own socket, so that votes never queue behind entries, nor the entries that a
/// producer waits for behind those that bring a replica up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Data,
    Bulk,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Which life are you?
    Challenge(Challenge),
    Proof(Challenge),

    Canvass {
        term: Term,
        ballot: Ballot,
        last: Position,
    },
    Vote {
        term: Term,
        ballot: Ballot,
        granted: bool,
    },
    /// The leader hands over: stand at once.
    Stand {
        term: Term,
    },

    Heartbeat(Heartbeat),
    Alive(Alive),
    Append(Append),
    Appended {
        term: Term,
        through: LogIndex,
    },
    /// The follower's log does not hold what the append came `after`. It may hold `hint`.
    Mismatch {
        term: Term,
        after: LogIndex,
        hint: Position,
    },
    Install {
        term: Term,
        checkpoint: Parcel,
    },

    Ask(Nonce),
    Answer(Nonce, Testimony),
    Release(Release),
    NextPiece(NextPiece),
    CopiedCheckpoint(Nonce, Parcel),
    CopiedEntries {
        nonce: Nonce,
        commit: LogIndex,
        stretch: Stretch,
    },
    /// The source no longer holds the log that is being copied.
    CopyGone(Nonce),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// A pre-vote, which changes nothing.
    Trial,
    Real,
    /// Called by the leader itself, so nobody waits for that leader to fall silent.
    HandOver,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub term: Term,
    /// The index of the leader's checkpoint.
    pub base: LogIndex,
    pub commit: LogIndex,
    pub stretch: Stretch,
    /// It goes to a follower that is far behind. Only the sender needs to know.
    #[serde(skip)]
    pub is_late: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub term: Term,
    /// As much of what is committed as this follower is known to hold.
    pub commit: LogIndex,
    /// All that is committed, once the leader knows it.
    pub goal: Option<LogIndex>,
    pub round: Round,
}

/// The answer to a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Alive {
    pub term: Term,
    pub round: Round,
    pub quota: u64,
    pub room: u64,
    /// The follower's checkpoint, if its log is too full for the last append.
    pub full_since: Option<LogIndex>,
    pub may_vote: bool,
    /// How long its writes are taking.
    pub disk_lag: Duration,
    pub is_leaving: bool,
    pub is_applying_from_disk: bool,
}

/// A confirmed leader's word that the asker is no voter, and so need not wait for every voter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Release {
    pub term: Term,
    pub checkpoint: Position,
    pub commit: LogIndex,
    pub is_learner: bool,
}

/// Consecutive entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub after: Position,
    #[serde(skip)]
    pub entries: Vec<Entry>,
}

/// A checkpoint whose state travels outside the head.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parcel {
    position: Position,
    membership: Membership,
    #[serde(skip)]
    state: Bytes,
}

impl From<Checkpoint> for Parcel {
    fn from(Checkpoint { position, membership, state }: Checkpoint) -> Self {
        Self { position, membership, state }
    }
}

impl From<Parcel> for Checkpoint {
    fn from(Parcel { position, membership, state }: Parcel) -> Self {
        Self { position, membership, state }
    }
}

/// What the head says of each entry: its term, its kind and the length of its data.
type Label = (Term, EntryKind, usize);

impl Message {
    pub fn lane(&self) -> Lane {
        match self.body {
            Body::Append(Append { is_late: false, .. }) => Lane::Data,
            Body::Append(_)
            | Body::Install { .. }
            | Body::CopiedCheckpoint(..)
            | Body::CopiedEntries { .. } => Lane::Bulk,
            _ => Lane::Control,
        }
    }

    /// Appends the frame's parts to `out`.
    pub fn encode(&self, out: &mut Vec<Bytes>) {
        let (entries, state): (&[Entry], _) = match &self.body {
            Body::Append(Append { stretch, .. }) | Body::CopiedEntries { stretch, .. } => {
                (&stretch.entries, None)
            }
            Body::Install { checkpoint, .. } | Body::CopiedCheckpoint(_, checkpoint) => {
                (&[], Some(&checkpoint.state))
            }
            _ => (&[], None),
        };
        let labels: Vec<Label> = entries
            .iter()
            .map(|entry| (entry.position.term, entry.kind, entry.data.len()))
            .collect();
        let head = encoding::encode(&(self.sender, self.receiver, &self.body, labels));
        out.push([&(head.len() as u32).to_le_bytes()[..], &head].concat().into());
        let cargo = entries.iter().map(|entry| &entry.data).chain(state);
        out.extend(cargo.filter(|part| !part.is_empty()).cloned());
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self, Undecodable> {
        let head_len = bytes.try_get_u32_le().map_err(|_| Undecodable::Malformed)?;
        let head = take(&mut bytes, head_len as usize)?;
        let (sender, receiver, mut body, labels): (_, _, Body, Vec<Label>) =
            encoding::decode(&head)?;
        match &mut body {
            Body::Append(Append { stretch, .. }) | Body::CopiedEntries { stretch, .. } => {
                stretch.fill(&labels, &mut bytes)?;
            }
            Body::Install { checkpoint, .. } | Body::CopiedCheckpoint(_, checkpoint) => {
                checkpoint.state = std::mem::take(&mut bytes);
            }
            _ => {}
        }
        require(bytes.is_empty() && body.is_well_formed())?;
        Ok(Self { sender, receiver, body })
    }
}

impl Stretch {
    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.after, |entry| entry.position)
    }

    fn fill(&mut self, labels: &[Label], bytes: &mut Bytes) -> Result<(), Undecodable> {
        require(is_plausible(self.after))?;
        for &(term, kind, len) in labels {
            let previous = self.last();
            require(is_term(term) && term >= previous.term)?;
            let data = take(bytes, len)?;
            if kind == EntryKind::Membership {
                require(!encoding::decode::<Membership>(&data)?.voters.is_empty())?;
            }
            let position = Position { term, index: previous.index.next() };
            self.entries.push(Entry { position, kind, data });
        }
        Ok(())
    }
}

impl Parcel {
    fn is_well_formed(&self) -> bool {
        is_plausible(self.position) && !self.membership.voters.is_empty()
    }
}

impl Body {
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Canvass { term, last, .. } => is_term(*term) && is_plausible(*last),
            Self::Vote { term, .. }
            | Self::Stand { term }
            | Self::Heartbeat(Heartbeat { term, .. })
            | Self::Alive(Alive { term, .. })
            | Self::Appended { term, .. } => is_term(*term),
            Self::Append(Append { term, stretch, .. }) => {
                is_term(*term) && stretch.last().term <= *term
            }
            Self::Mismatch { term, hint, .. } => is_term(*term) && is_plausible(*hint),
            Self::Install { term, checkpoint } => {
                is_term(*term) && checkpoint.is_well_formed() && checkpoint.position.term <= *term
            }
            Self::Answer(_, testimony) => {
                is_term(testimony.term) && testimony.last.is_none_or(is_plausible)
            }
            Self::Release(release) => is_term(release.term) && is_plausible(release.checkpoint),
            Self::NextPiece(asked) => is_plausible(asked.after),
            Self::CopiedCheckpoint(_, checkpoint) => checkpoint.is_well_formed(),
            Self::Challenge(_)
            | Self::Proof(_)
            | Self::Ask(_)
            | Self::CopiedEntries { .. }
            | Self::CopyGone(_) => true,
        }
    }
}

/// raft-rs takes a message of term 0 for one of its own, and checks nothing about it.
fn is_term(term: Term) -> bool {
    (1..CEILING).contains(&term.0)
}

fn is_plausible(position: Position) -> bool {
    position.term.0 < CEILING && position.index.0 < CEILING
}

fn take(bytes: &mut Bytes, len: usize) -> Result<Bytes, Undecodable> {
    require(len <= bytes.len())?;
    Ok(bytes.split_to(len))
}

fn require(condition: bool) -> Result<(), Undecodable> {
    condition.then_some(()).ok_or(Undecodable::Malformed)
}

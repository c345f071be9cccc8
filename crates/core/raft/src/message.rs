//! What replicas say to each other. `format` turns it into bytes.

use std::time::Duration;

use bytes::Bytes;
use weir_types::{Life, LogIndex, Position, Term};
use weir_wal::{Checkpoint, DiskId, Entry, Membership, Registry};

use crate::Round;
use crate::rejoin::Testimony;

#[derive(Clone, Debug)]
pub struct Message {
    pub(crate) sender: Life,
    /// Only a challenge goes to whichever life is there.
    pub(crate) receiver: Option<Life>,
    pub(crate) credentials: Credentials,
    pub(crate) body: Body,
}

/// Which disk speaks, and which disks it takes the voters to have.
#[derive(Clone, Debug)]
pub(crate) struct Credentials {
    pub disk: DiskId,
    /// Of the sender's registry.
    pub digest: u64,
    /// Left out once the receiver has shown the same digest.
    pub registry: Option<Registry>,
}

/// Each lane has its own socket, so that votes never queue behind entries, nor the entries that a
/// producer waits for behind those that bring a replica up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Control,
    Data,
    Bulk,
}

#[derive(Clone, Debug)]
pub(crate) enum Body {
    /// Which life are you?
    Challenge(Challenge),
    Proof(Challenge),

    Canvass(Canvass),
    Vote(Choice),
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
    Mismatch(Mismatch),
    Install {
        term: Term,
        checkpoint: Parcel,
    },

    /// What does your disk hold?
    Ask(Nonce),
    Answer(Nonce, Testimony),
    Ruling(Ruling),
    NextPiece(NextPiece),
    CopiedCheckpoint(Nonce, Parcel),
    CopiedEntries {
        nonce: Nonce,
        commit: LogIndex,
        piece: Piece,
    },
    /// The source no longer holds the log that is being copied.
    CopyGone(Nonce),

    /// This is damaged on my disk.
    WantCopy(Wanted),
    GoodEntries(Piece),
    GoodCheckpoint(Parcel),
    WantPart(Part),
    Part(Part),
    NoCopy(Wanted, NoCopy),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// This one, or any later one.
    Checkpoint(Position),
    Entries {
        first: Position,
        last: LogIndex,
    },
}

impl Wanted {
    pub fn start(self) -> Position {
        match self {
            Self::Checkpoint(position) | Self::Entries { first: position, .. } => position,
        }
    }
}

/// Why a replica has no good copy of the start of what was wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoCopy {
    DamagedThrough(LogIndex),
    /// Its log does not hold it, and has lost no write. So it did not help to commit it.
    NotInLog,
    /// Its log does not hold it, but has lost writes.
    MaybeLost,
}

/// How many lives of the challenged peer the challenger has adopted so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Challenge(pub u64);

/// A candidate's request for a vote.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Canvass {
    pub term: Term,
    pub ballot: Ballot,
    pub last: Position,
}

/// The answer to a canvass.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Choice {
    pub term: Term,
    pub ballot: Ballot,
    pub granted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ballot {
    /// A pre-vote, which changes nothing.
    Trial,
    Real,
    /// Called by the leader itself, so nobody waits for that leader to fall silent.
    HandOver,
}

#[derive(Clone, Debug)]
pub(crate) struct Append {
    pub term: Term,
    /// The index of the leader's checkpoint.
    pub base: LogIndex,
    pub commit: LogIndex,
    pub piece: Piece,
    /// It goes to a follower that is far behind. Only the sender needs to know.
    pub is_late: bool,
}

/// The follower's log does not hold the entry that an append came `after`. It may hold `guess`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mismatch {
    pub term: Term,
    pub after: LogIndex,
    pub guess: Position,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Heartbeat {
    pub term: Term,
    /// As much of what is committed as this follower is known to hold.
    pub commit: LogIndex,
    /// All that is committed, once the leader knows it.
    pub goal: Option<LogIndex>,
    pub round: Round,
}

/// The answer to a heartbeat.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Alive {
    pub term: Term,
    pub round: Round,
    pub report: Report,
}

/// What a follower tells its leader about itself.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Report {
    /// Its share of `log.capacity`.
    pub quota: u64,
    /// Its share of the disk that is really there, and what it has left of that.
    pub available: u64,
    pub unspent: u64,
    /// The follower's checkpoint, if its log is too full for the last append.
    pub full_since: Option<LogIndex>,
    /// The disk that it would vote with, if it may vote.
    pub may_vote_as: Option<DiskId>,
    /// How long its writes are taking.
    pub disk_lag: Duration,
    /// Its broker is shutting down.
    pub is_leaving: bool,
    pub avoids_leading: bool,
    /// As after a restart. If it were elected now, it could serve nobody until it had finished.
    pub is_applying_from_disk: bool,
    /// It has damage to repair, and will not stand before it has.
    pub is_damaged: bool,
}

/// Names one round of asking within one life. Answers are addressed to the life, so together the
/// two are never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Nonce(pub u64);

/// A confirmed leader's word that the asker is no voter, and so need not wait for every voter.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ruling {
    pub term: Term,
    pub checkpoint: Position,
    pub commit: LogIndex,
    /// If not, it is no member at all.
    pub is_learner: bool,
}

/// A copier's request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NextPiece {
    pub nonce: Nonce,
    pub target: Position,
    /// The index of the copier's checkpoint, if it has a log.
    pub base: Option<LogIndex>,
    pub after: Position,
}

/// Consecutive entries, and the position of the one before them.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub after: Position,
    pub entries: Vec<Entry>,
}

/// A checkpoint whose state travels outside the header, or is only offered (`snapshot`).
#[derive(Clone, Debug)]
pub(crate) struct Parcel {
    pub position: Position,
    pub membership: Membership,
    pub offer: Option<Offer>,
    pub state: Bytes,
}

/// Names a state that is too large for one message, within the life of the replica that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Offer {
    pub number: u64,
    pub size: u32,
}

/// Some bytes of an offered state. There are none in a request for them.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub offer: Offer,
    pub offset: u32,
    pub bytes: Bytes,
}

impl From<Checkpoint> for Parcel {
    fn from(Checkpoint { position, membership, state }: Checkpoint) -> Self {
        Self { position, membership, offer: None, state }
    }
}

impl From<Parcel> for Checkpoint {
    fn from(Parcel { position, membership, offer, state }: Parcel) -> Self {
        assert!(offer.is_none(), "an offered state is downloaded before it is used");
        Self { position, membership, state }
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self.body {
            Body::Append(Append { is_late: false, .. }) => Lane::Data,
            Body::Append(_)
            | Body::Install { .. }
            | Body::CopiedCheckpoint(..)
            | Body::CopiedEntries { .. }
            | Body::GoodEntries(_)
            | Body::GoodCheckpoint(_)
            | Body::Part(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

impl Piece {
    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.after, |entry| entry.position)
    }
}

impl Body {
    /// Whether it is one of Raft's own. The rest are how a replica that has no voice gets one.
    pub(crate) fn needs_a_voice(&self) -> bool {
        matches!(
            self,
            Self::Canvass(_)
                | Self::Vote(_)
                | Self::Stand { .. }
                | Self::Heartbeat(_)
                | Self::Alive(_)
                | Self::Append(_)
                | Self::Appended { .. }
                | Self::Mismatch(_)
                | Self::Install { .. }
                | Self::Ruling(_)
        )
    }
}

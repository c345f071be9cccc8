//! What replicas say to each other. `format` turns it into bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use weir_log::{Checkpoint, DiskId, Entry, Membership, Registry};
use weir_types::{BootId, BrokerId, LogIndex, Position, Term};

#[derive(Clone, Debug)]
pub struct Message {
    pub(crate) sender: BootId,
    /// Only a challenge goes to whichever boot is there.
    pub(crate) receiver: Option<BootId>,
    pub(crate) credentials: Credentials,
    pub(crate) body: Rpc,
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

/// What a message says. `replica.proto` has nearly the same names.
#[derive(Clone, Debug)]
pub(crate) enum Rpc {
    /// Which boot are you?
    Challenge(Challenge),
    ChallengeResponse(Challenge),

    VoteRequest(VoteRequest),
    VoteResponse(VoteResponse),
    /// The leader transfers its leadership: campaign at once (thesis §3.10).
    TimeoutNow {
        term: Term,
    },

    HeartbeatRequest(HeartbeatRequest),
    HeartbeatResponse(HeartbeatResponse),
    AppendRequest(AppendRequest),
    AppendAccepted {
        term: Term,
        through: LogIndex,
    },
    AppendRejected(AppendRejected),
    InstallSnapshot {
        term: Term,
        checkpoint: Snapshot,
    },

    /// How far is the log committed? Since cluster version 2.
    ReadIndexRequest {
        term: Term,
        round: ReadRound,
    },
    ReadIndexResponse {
        round: ReadRound,
        commit: LogIndex,
    },

    /// What does your disk hold?
    RecoveryRequest(Nonce),
    RecoveryResponse(Nonce, RecoveryResponse),
    NotAVoter(NotAVoter),
    CopyRequest(CopyRequest),
    CopiedCheckpoint(Nonce, Snapshot),
    CopiedEntries {
        nonce: Nonce,
        commit: LogIndex,
        piece: Piece,
    },
    /// The source no longer holds the log that is being copied.
    CopyGone(Nonce),

    /// This is damaged on my disk.
    RepairRequest(WantedCopy),
    RepairEntries(Piece),
    RepairSnapshot(Snapshot),
    PartRequest(SnapshotPart),
    PartResponse(SnapshotPart),
    RepairRefused(WantedCopy, NoCopy),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WantedCopy {
    /// This one, or any later one.
    Checkpoint(Position),
    Entries {
        first: Position,
        last: LogIndex,
    },
}

impl WantedCopy {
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

/// How many boots of the challenged peer the challenger has adopted so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Challenge(pub u64);

/// RequestVote (Raft §5.2).
#[derive(Clone, Copy, Debug)]
pub(crate) struct VoteRequest {
    pub term: Term,
    pub campaign: Campaign,
    pub last: Position,
}

/// The answer to a `VoteRequest`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct VoteResponse {
    pub term: Term,
    pub campaign: Campaign,
    pub granted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Campaign {
    /// It changes nothing, not even a term (thesis §9.6).
    PreVote,
    Election,
    /// Called by the leader itself, so nobody waits for that leader to fall silent.
    Transfer,
}

/// AppendEntries (Raft §5.3).
#[derive(Clone, Debug)]
pub(crate) struct AppendRequest {
    pub term: Term,
    /// The index of the leader's checkpoint.
    pub base: LogIndex,
    pub commit: LogIndex,
    pub piece: Piece,
    /// It goes to a follower that is far behind. Only the sender needs to know.
    pub is_late: bool,
}

/// The follower's log does not hold the entry that an append came `after`. It may hold `hint`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AppendRejected {
    pub term: Term,
    pub after: LogIndex,
    pub hint: Position,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct HeartbeatRequest {
    pub term: Term,
    /// As much of what is committed as this follower is known to hold.
    pub commit: LogIndex,
    /// All that is committed, once the leader knows it.
    pub goal: Option<LogIndex>,
    pub round: ReadRound,
}

/// Rounds only grow, and a confirmed round vouches for all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadRound(pub u64);

/// The answer to a heartbeat.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeartbeatResponse {
    pub term: Term,
    pub round: ReadRound,
    pub report: FollowerReport,
}

/// What a follower tells its leader about itself.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FollowerReport {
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
    /// It has damage to repair, and will not campaign before it has.
    pub is_damaged: bool,
}

/// Names one round of asking within one boot. Answers are addressed to the boot, so together the
/// two are never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Nonce(pub u64);

/// One replica's account of its disk.
#[derive(Clone, Debug)]
pub(crate) struct RecoveryResponse {
    pub term: Term,
    /// `None` if it has no log.
    pub last: Option<Position>,
    /// It knows of nothing that it has lost.
    pub is_complete: bool,
    /// The voters of its newest membership that is certainly committed, and of any later one.
    pub settled: VoterSet,
    pub pending: Option<VoterSet>,
    /// A committed entry, which this replica was told of when it was dismissed.
    pub dismissed_at: Position,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct VoterSet {
    pub as_of: LogIndex,
    pub voters: BTreeSet<BrokerId>,
}

/// A confirmed leader's word that the asker is no voter, and so need not wait for every voter.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NotAVoter {
    pub term: Term,
    pub checkpoint: Position,
    pub commit: LogIndex,
    /// If not, it is no member at all.
    pub is_learner: bool,
}

/// A copier's request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CopyRequest {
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
pub(crate) struct Snapshot {
    pub position: Position,
    pub membership: Membership,
    pub offer: Option<Offer>,
    pub state: Bytes,
}

/// Names a state that is too large for one message, within the boot of the replica that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Offer {
    pub number: u64,
    pub size: u32,
}

/// Some bytes of an offered state. There are none in a request for them.
#[derive(Clone, Debug)]
pub(crate) struct SnapshotPart {
    pub offer: Offer,
    pub offset: u32,
    pub bytes: Bytes,
}

impl From<Checkpoint> for Snapshot {
    fn from(Checkpoint { position, membership, state }: Checkpoint) -> Self {
        Self { position, membership, offer: None, state }
    }
}

impl From<Snapshot> for Checkpoint {
    fn from(Snapshot { position, membership, offer, state }: Snapshot) -> Self {
        assert!(offer.is_none(), "an offered state is downloaded before it is used");
        Self { position, membership, state }
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self.body {
            Rpc::AppendRequest(AppendRequest { is_late: false, .. }) => Lane::Data,
            Rpc::AppendRequest(_)
            | Rpc::InstallSnapshot { .. }
            | Rpc::CopiedCheckpoint(..)
            | Rpc::CopiedEntries { .. }
            | Rpc::RepairEntries(_)
            | Rpc::RepairSnapshot(_)
            | Rpc::PartResponse(_) => Lane::Bulk,
            _ => Lane::Control,
        }
    }
}

impl Piece {
    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.after, |entry| entry.position)
    }
}

impl Rpc {
    /// Whether it is one of Raft's own. The rest are how a replica that has no voice gets one.
    pub(crate) fn needs_a_voice(&self) -> bool {
        matches!(
            self,
            Self::VoteRequest(_)
                | Self::VoteResponse(_)
                | Self::TimeoutNow { .. }
                | Self::HeartbeatRequest(_)
                | Self::HeartbeatResponse(_)
                | Self::AppendRequest(_)
                | Self::AppendAccepted { .. }
                | Self::AppendRejected(_)
                | Self::InstallSnapshot { .. }
                | Self::ReadIndexRequest { .. }
                | Self::ReadIndexResponse { .. }
                | Self::NotAVoter(_)
        )
    }
}

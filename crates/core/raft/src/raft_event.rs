//! Each vote, change of role or membership, and snapshot, with its reason. The node logs them, so
//! that an election can be explained afterwards from the brokers' logs alone.
//!
//! They are only told: nothing decides anything by them.

use std::collections::VecDeque;
use std::fmt::{self, Display, Formatter};

use weir_log::Membership;
use weir_types::{BrokerId, LogIndex, Position, Term};

use crate::trouble::list;

/// More than a log's members can cause under one leader without repeating themselves.
const REMEMBERED: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RaftEvent {
    PreVoting(CampaignReason),
    Campaigning(CampaignReason),
    Voted { candidate: BrokerId },
    RefusedVote { candidate: BrokerId, is_pre_vote: bool, why: VoteRefusal },
    Elected { last: LogIndex },
    Following { leader: BrokerId },
    SteppedDown(StepDownReason),
    Transferring { to: BrokerId, why: TransferReason },
    TransferFailed { to: BrokerId },
    MembershipChanged(Membership),
    SentSnapshot { to: BrokerId, through: LogIndex, why: SnapshotReason },
    InstalledSnapshot { from: BrokerId, through: LogIndex },
    Mute(MuteReason),
    Rejoined { last: LogIndex },
    ClaimedCleanStop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CampaignReason {
    NoLeader,
    LeaderSilent(BrokerId),
    SocketClosed(BrokerId),
    LeaderLimps(BrokerId),
    WonPreVote,
    Transfer(BrokerId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteRefusal {
    DiskUnproven,
    HasLeader,
    OldTerm(Term),
    ShorterLog { theirs: Position, ours: Position },
    VotedFor(BrokerId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StepDownReason {
    HigherTerm(BrokerId),
    LostQuorum { silent: Vec<BrokerId> },
    CommitStalled,
    Superseded,
    Damage,
    Silenced,
}

/// Why a leader transfers its leadership. Besides these, a lead moves only by an election, when its
/// leader has died, fallen silent or stepped down.
///
/// Only the first two are a matter of judgement, and they are rationed. The others never wait for long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferReason {
    /// To the shard's host or first replica. That is a broker that has returned, a host that gathers or
    /// spreads leads (`node/gathering`), or the planner's choice (`node/planner/load/budget.rs`).
    /// A lead that does not stay there goes ever later (`shard-machine/hand_backs.rs`).
    Preferred,
    /// Its peers find it clearly slower than each other (`health/lib.rs`).
    Limping,
    /// Its broker is shutting down.
    Stopping,
    /// Its broker cannot answer clients, or alone lacks the catalog (`shard-machine/placement.rs`).
    Unfit,
    /// Its broker could neither seal nor serve history.
    WrongBucket,
    /// It cannot reach a member that the transferee can.
    CutLink,
    /// Its replica is moving to another broker, as in a drain or a repair.
    Removed,
    /// Its writes hang, and the transferee's do not.
    DiskStalled,
    /// Its reads hang, or its log is damaged.
    DiskUnreadable,
    /// Only its own disk keeps the log small.
    DiskShort,
    /// It has no room for the entry that would free its log.
    LogFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotReason {
    EntriesGone,
    FollowerFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MuteReason {
    NoLog,
    Unproven,
    Incomplete,
    Superseded,
    /// From this one on, which is damaged.
    GaveUpEntries(LogIndex),
}

/// What has been told under the present leader. A replica that is cut off asks for pre-votes
/// several times a second for as long as that lasts, and saying so once is enough.
#[derive(Default)]
pub(crate) struct Told(VecDeque<(Term, RaftEvent)>);

impl Told {
    pub fn is_news(&mut self, term: Term, event: &RaftEvent) -> bool {
        if matches!(event, RaftEvent::Elected { .. } | RaftEvent::Following { .. }) {
            self.0.clear();
        }
        if self.0.iter().any(|told| told.0 == term && told.1 == *event) {
            return false;
        }
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((term, event.clone()));
        true
    }
}

impl Display for RaftEvent {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::PreVoting(why) => write!(f, "asks for pre-votes: {why}"),
            Self::Campaigning(why) => write!(f, "campaigns: {why}"),
            Self::Voted { candidate } => write!(f, "votes for broker {candidate}"),
            Self::RefusedVote { candidate, is_pre_vote, why } => {
                let vote = if *is_pre_vote { "pre-vote" } else { "vote" };
                write!(f, "refuses broker {candidate} its {vote}: {why}")
            }
            Self::Elected { last } => write!(f, "is elected, with a log through entry {last}"),
            Self::Following { leader } => write!(f, "follows broker {leader}"),
            Self::SteppedDown(why) => write!(f, "steps down: {why}"),
            Self::Transferring { to, why } => {
                write!(f, "transfers leadership to broker {to}: {why}")
            }
            Self::TransferFailed { to } => {
                write!(f, "goes on leading: broker {to} did not take over in time")
            }
            Self::MembershipChanged(Membership { voters, learners }) => {
                write!(f, "has voters [{}] and learners [{}]", list(voters), list(learners))
            }
            Self::SentSnapshot { to, through, why } => {
                write!(f, "sends broker {to} a snapshot through entry {through}: {why}")
            }
            Self::InstalledSnapshot { from, through } => {
                write!(f, "installs a snapshot through entry {through} from broker {from}")
            }
            Self::Mute(why) => write!(f, "is mute until it has rejoined: {why}"),
            Self::ClaimedCleanStop => f.write_str("has its voice back: it was stopped cleanly"),
            Self::Rejoined { last } => write!(f, "has rejoined, with a log through entry {last}"),
        }
    }
}

impl Display for CampaignReason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLeader => f.write_str("it knows of no leader"),
            Self::LeaderSilent(leader) => write!(f, "its leader, broker {leader}, has gone silent"),
            Self::SocketClosed(leader) => {
                write!(f, "the connection to its leader, broker {leader}, has closed")
            }
            Self::LeaderLimps(leader) => write!(f, "its leader, broker {leader}, limps"),
            Self::WonPreVote => f.write_str("a majority granted its pre-vote"),
            Self::Transfer(leader) => write!(f, "broker {leader} transfers leadership to it"),
        }
    }
}

impl Display for VoteRefusal {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::DiskUnproven => f.write_str("its own disk is not proved current"),
            Self::HasLeader => f.write_str("it has a live leader"),
            Self::OldTerm(term) => write!(f, "term {term} is over"),
            Self::ShorterLog { theirs, ours } => write!(
                f,
                "that log ends at entry {} of term {}, and its own at entry {} of term {}",
                theirs.index, theirs.term, ours.index, ours.term
            ),
            Self::VotedFor(other) => write!(f, "it has voted for broker {other}"),
        }
    }
}

impl Display for StepDownReason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::HigherTerm(peer) => write!(f, "broker {peer} has a higher term"),
            Self::LostQuorum { silent } => {
                write!(f, "it has lost its quorum, as broker {} went silent", list(silent))
            }
            Self::CommitStalled => f.write_str("a majority answers, but stores no more entries"),
            Self::Superseded => f.write_str("its disk has been superseded"),
            Self::Damage => f.write_str("its log is damaged"),
            Self::Silenced => f.write_str("a revival has closed its log"),
        }
    }
}

impl Display for TransferReason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Preferred => "that is the preferred leader",
            Self::Stopping => "this broker is stopping",
            Self::CutLink => "this broker is cut off from a member that the other reaches",
            Self::Unfit => "this broker cannot serve clients",
            Self::Removed => "this replica is to be removed",
            Self::Limping => "the other voters find this broker clearly slower than each other",
            Self::DiskStalled => "this broker's disk has stalled",
            Self::DiskUnreadable => {
                "this broker's disk cannot read what has just been repaired, or its reads hang"
            }
            Self::LogFull => "this replica's log is full",
            Self::WrongBucket => "this broker has the wrong bucket",
            Self::DiskShort => "this broker's disk has less space than the others",
        })
    }
}

impl Display for SnapshotReason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::EntriesGone => "the entries that it lacks have left the log",
            Self::FollowerFull => "its log is full, and the snapshot frees it",
        })
    }
}

impl Display for MuteReason {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoLog => "its disk has no such log",
            Self::Unproven => "it cannot prove its disk current",
            Self::Superseded => "another disk or process has superseded this one",
            Self::Incomplete => "its log is incomplete",
            Self::GaveUpEntries(first) => {
                return write!(
                    f,
                    "it has dropped entry {first}, which was damaged and which no majority had"
                );
            }
        })
    }
}

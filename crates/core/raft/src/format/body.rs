//! Each kind of message, and what makes it well formed.

use bytes::Bytes;
use weir_proto::records::Unit;
use weir_proto::replica as proto;
use weir_proto::replica::copy_response::Copy as Copied;
use weir_proto::replica::message::Body as Kind;
use weir_proto::replica::repair_refused::Reason;
use weir_types::LogIndex;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};

use super::{CEILING, position, require, term};
use crate::message::*;

impl Rpc {
    pub(super) fn to_proto(&self) -> Kind {
        let copied = |nonce: &Nonce, commit: LogIndex, copy| {
            let (nonce, commit_index) = (nonce.0, commit.to_proto());
            Kind::CopyResponse(proto::CopyResponse { nonce, commit_index, copy: Some(copy) })
        };
        match self {
            Self::AppendRequest(AppendRequest { term, base, commit, piece, is_late: _ }) => {
                Kind::AppendRequest(proto::AppendRequest {
                    term: term.to_proto(),
                    checkpoint_index: base.to_proto(),
                    commit_index: commit.to_proto(),
                    entries: Some(piece.to_proto()),
                })
            }
            Self::AppendAccepted { term, through } => Kind::AppendAccepted(proto::AppendAccepted {
                term: term.to_proto(),
                match_index: through.to_proto(),
            }),
            Self::AppendRejected(AppendRejected { term, after, hint }) => {
                Kind::AppendRejected(proto::AppendRejected {
                    term: term.to_proto(),
                    rejected_index: after.to_proto(),
                    hint: Some(hint.to_proto()),
                })
            }
            Self::HeartbeatRequest(HeartbeatRequest { term, commit, goal, round }) => {
                Kind::HeartbeatRequest(proto::HeartbeatRequest {
                    term: term.to_proto(),
                    commit_index: commit.to_proto(),
                    leader_commit_index: goal.to_proto(),
                    read_round: round.0,
                })
            }
            Self::HeartbeatResponse(response) => Kind::HeartbeatResponse(response.to_proto()),
            Self::VoteRequest(VoteRequest { term, campaign, last }) => {
                Kind::VoteRequest(proto::VoteRequest {
                    term: term.to_proto(),
                    campaign: campaign.to_proto(),
                    last: Some(last.to_proto()),
                })
            }
            Self::VoteResponse(VoteResponse { term, campaign, granted }) => {
                Kind::VoteResponse(proto::VoteResponse {
                    term: term.to_proto(),
                    campaign: campaign.to_proto(),
                    is_granted: *granted,
                })
            }
            Self::TimeoutNow { term } => {
                Kind::TimeoutNow(proto::TimeoutNow { term: term.to_proto() })
            }
            Self::InstallSnapshot { term, checkpoint } => {
                Kind::InstallSnapshot(proto::InstallSnapshot {
                    term: term.to_proto(),
                    snapshot: Some(checkpoint.to_proto()),
                })
            }
            Self::ReadIndexRequest { term, round } => {
                let (term, read_round) = (term.to_proto(), round.0);
                Kind::ReadIndexRequest(proto::ReadIndexRequest { term, read_round })
            }
            Self::ReadIndexResponse { round, commit } => {
                let (read_round, commit_index) = (round.0, commit.to_proto());
                Kind::ReadIndexResponse(proto::ReadIndexResponse { read_round, commit_index })
            }

            Self::Challenge(challenge) => Kind::Challenge(challenge.0),
            Self::ChallengeResponse(challenge) => Kind::ChallengeResponse(challenge.0),

            Self::RecoveryRequest(nonce) => {
                Kind::RecoveryRequest(proto::RecoveryRequest { nonce: nonce.0 })
            }
            Self::RecoveryResponse(nonce, response) => {
                let RecoveryResponse { term, last, is_complete, settled, pending, dismissed_at } =
                    response;
                Kind::RecoveryResponse(proto::RecoveryResponse {
                    nonce: nonce.0,
                    term: term.to_proto(),
                    last: last.to_proto(),
                    is_complete: *is_complete,
                    committed_voters: Some(settled.to_proto()),
                    pending_voters: pending.to_proto(),
                    dismissed_at: Some(dismissed_at.to_proto()),
                })
            }
            Self::NotAVoter(NotAVoter { term, checkpoint, commit, is_learner }) => {
                Kind::NotAVoter(proto::NotAVoter {
                    term: term.to_proto(),
                    checkpoint: Some(checkpoint.to_proto()),
                    commit_index: commit.to_proto(),
                    is_learner: *is_learner,
                })
            }
            Self::CopyRequest(CopyRequest { nonce, target, base, after }) => {
                Kind::CopyRequest(proto::CopyRequest {
                    nonce: nonce.0,
                    target: Some(target.to_proto()),
                    checkpoint_index: base.to_proto(),
                    previous: Some(after.to_proto()),
                })
            }
            Self::CopiedEntries { nonce, commit, piece } => {
                copied(nonce, *commit, Copied::Entries(piece.to_proto()))
            }
            Self::CopiedCheckpoint(nonce, checkpoint) => {
                copied(nonce, LogIndex(0), Copied::Snapshot(checkpoint.to_proto()))
            }
            Self::CopyGone(nonce) => copied(nonce, LogIndex(0), Copied::Gone(Unit {})),

            Self::RepairRequest(wanted) => Kind::RepairRequest(wanted.to_proto()),
            Self::RepairEntries(piece) => Kind::RepairEntries(piece.to_proto()),
            Self::RepairSnapshot(checkpoint) => Kind::RepairSnapshot(checkpoint.to_proto()),
            Self::RepairRefused(wanted, why) => Kind::RepairRefused(proto::RepairRefused {
                request: Some(wanted.to_proto()),
                reason: Some(why.to_proto()),
            }),

            Self::PartRequest(part) => Kind::ChunkRequest(part.to_proto()),
            Self::PartResponse(part) => Kind::ChunkResponse(part.to_proto()),
        }
    }

    /// Takes from `payload` what belongs to it.
    pub(super) fn from_proto(kind: Kind, payload: &mut Bytes) -> Decoded<Self> {
        Ok(match kind {
            Kind::AppendRequest(it) => {
                let term = term(it.term)?;
                let piece = Piece::from_proto(it.entries.ok_or(Malformed)?, payload)?;
                require(piece.last().term <= term)?;
                let (base, commit) = (live(it.checkpoint_index)?, live(it.commit_index)?);
                Self::AppendRequest(AppendRequest { term, base, commit, piece, is_late: false })
            }
            Kind::AppendAccepted(it) => {
                Self::AppendAccepted { term: term(it.term)?, through: live(it.match_index)? }
            }
            Kind::AppendRejected(it) => Self::AppendRejected(AppendRejected {
                term: term(it.term)?,
                after: live(it.rejected_index)?,
                hint: position(it.hint)?,
            }),
            Kind::HeartbeatRequest(it) => Self::HeartbeatRequest(HeartbeatRequest {
                term: term(it.term)?,
                commit: live(it.commit_index)?,
                goal: live(it.leader_commit_index)?,
                round: ReadRound(it.read_round),
            }),
            Kind::HeartbeatResponse(it) => Self::HeartbeatResponse(live(it)?),
            Kind::VoteRequest(it) => Self::VoteRequest(VoteRequest {
                term: term(it.term)?,
                campaign: live(it.campaign)?,
                last: position(it.last)?,
            }),
            Kind::VoteResponse(it) => Self::VoteResponse(VoteResponse {
                term: term(it.term)?,
                campaign: live(it.campaign)?,
                granted: it.is_granted,
            }),
            Kind::TimeoutNow(it) => Self::TimeoutNow { term: term(it.term)? },
            Kind::InstallSnapshot(it) => {
                let term = term(it.term)?;
                let checkpoint = Snapshot::from_proto(it.snapshot.ok_or(Malformed)?, payload)?;
                require(checkpoint.position.term <= term)?;
                Self::InstallSnapshot { term, checkpoint }
            }
            Kind::ReadIndexRequest(it) => {
                Self::ReadIndexRequest { term: term(it.term)?, round: ReadRound(it.read_round) }
            }
            Kind::ReadIndexResponse(it) => Self::ReadIndexResponse {
                round: ReadRound(it.read_round),
                commit: live(it.commit_index)?,
            },

            Kind::Challenge(count) => Self::Challenge(Challenge(count)),
            Kind::ChallengeResponse(count) => Self::ChallengeResponse(Challenge(count)),

            Kind::RecoveryRequest(it) => Self::RecoveryRequest(Nonce(it.nonce)),
            Kind::RecoveryResponse(it) => {
                let response = RecoveryResponse {
                    term: term(it.term)?,
                    last: it.last.map(|last| position(Some(last))).transpose()?,
                    is_complete: it.is_complete,
                    settled: required(it.committed_voters)?,
                    pending: live(it.pending_voters)?,
                    dismissed_at: position(it.dismissed_at)?,
                };
                Self::RecoveryResponse(Nonce(it.nonce), response)
            }
            Kind::NotAVoter(it) => Self::NotAVoter(NotAVoter {
                term: term(it.term)?,
                checkpoint: position(it.checkpoint)?,
                commit: live(it.commit_index)?,
                is_learner: it.is_learner,
            }),
            Kind::CopyRequest(it) => Self::CopyRequest(CopyRequest {
                nonce: Nonce(it.nonce),
                target: position(it.target)?,
                base: live(it.checkpoint_index)?,
                after: position(it.previous)?,
            }),
            Kind::CopyResponse(it) => match (Nonce(it.nonce), it.copy.ok_or(Malformed)?) {
                (nonce, Copied::Entries(entries)) => {
                    let piece = Piece::from_proto(entries, payload)?;
                    Self::CopiedEntries { nonce, commit: live(it.commit_index)?, piece }
                }
                (nonce, Copied::Snapshot(snapshot)) => {
                    Self::CopiedCheckpoint(nonce, Snapshot::from_proto(snapshot, payload)?)
                }
                (nonce, Copied::Gone(_)) => Self::CopyGone(nonce),
            },

            Kind::RepairRequest(it) => Self::RepairRequest(live(it)?),
            Kind::RepairEntries(it) => Self::RepairEntries(Piece::from_proto(it, payload)?),
            Kind::RepairSnapshot(it) => Self::RepairSnapshot(Snapshot::from_proto(it, payload)?),
            Kind::RepairRefused(it) => {
                Self::RepairRefused(required(it.request)?, required(it.reason)?)
            }

            Kind::ChunkRequest(it) => {
                Self::PartRequest(SnapshotPart::from_proto(it, Bytes::new())?)
            }
            Kind::ChunkResponse(it) => {
                Self::PartResponse(SnapshotPart::from_proto(it, std::mem::take(payload))?)
            }
        })
    }
}

impl Format for Campaign {
    type Proto = i32;

    fn to_proto(&self) -> i32 {
        i32::from(match self {
            Self::PreVote => proto::Campaign::PreVote,
            Self::Election => proto::Campaign::Election,
            Self::Transfer => proto::Campaign::Transfer,
        })
    }

    fn from_proto(proto: i32) -> Decoded<Self> {
        match proto.try_into() {
            Ok(proto::Campaign::PreVote) => Ok(Self::PreVote),
            Ok(proto::Campaign::Election) => Ok(Self::Election),
            Ok(proto::Campaign::Transfer) => Ok(Self::Transfer),
            Ok(proto::Campaign::Unspecified) | Err(_) => Err(Malformed),
        }
    }
}

impl Format for HeartbeatResponse {
    type Proto = proto::HeartbeatResponse;

    fn to_proto(&self) -> Self::Proto {
        let Self { term, round, report } = *self;
        let FollowerReport {
            quota,
            available,
            unspent,
            full_since,
            may_vote_as,
            disk_lag,
            is_leaving,
            avoids_leading,
            is_applying_from_disk,
            is_damaged,
        } = report;
        proto::HeartbeatResponse {
            term: term.to_proto(),
            read_round: round.0,
            quota_bytes: quota,
            available_bytes: available,
            unspent_bytes: unspent,
            full_since_index: full_since.to_proto(),
            voting_disk_id: may_vote_as.to_proto(),
            disk_lag_micros: disk_lag.to_proto(),
            is_shutting_down: is_leaving,
            avoids_leading,
            is_applying_from_disk,
            is_damaged,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let report = FollowerReport {
            quota: proto.quota_bytes,
            available: proto.available_bytes,
            unspent: proto.unspent_bytes,
            full_since: live(proto.full_since_index)?,
            may_vote_as: live(proto.voting_disk_id)?,
            disk_lag: live(proto.disk_lag_micros)?,
            is_leaving: proto.is_shutting_down,
            avoids_leading: proto.avoids_leading,
            is_applying_from_disk: proto.is_applying_from_disk,
            is_damaged: proto.is_damaged,
        };
        Ok(Self { term: term(proto.term)?, round: ReadRound(proto.read_round), report })
    }
}

impl Format for VoterSet {
    type Proto = proto::recovery_response::Voters;

    fn to_proto(&self) -> Self::Proto {
        let Self { as_of, voters } = self;
        Self::Proto { index: as_of.to_proto(), brokers: voters.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { as_of: live(proto.index)?, voters: live(proto.brokers)? })
    }
}

impl Format for WantedCopy {
    type Proto = proto::RepairRequest;

    fn to_proto(&self) -> Self::Proto {
        let last_index = match self {
            Self::Checkpoint(_) => None,
            Self::Entries { first: _, last } => Some(last.to_proto()),
        };
        proto::RepairRequest { first: Some(self.start().to_proto()), last_index }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let first = position(proto.first)?;
        let Some(last) = proto.last_index else { return Ok(Self::Checkpoint(first)) };
        require((first.index.0..CEILING).contains(&last))?;
        Ok(Self::Entries { first, last: live(last)? })
    }
}

impl Format for NoCopy {
    type Proto = Reason;

    fn to_proto(&self) -> Reason {
        match self {
            Self::DamagedThrough(index) => Reason::DamagedThroughIndex(index.to_proto()),
            Self::NotInLog => Reason::NotInLog(Unit {}),
            Self::MaybeLost => Reason::MaybeLost(Unit {}),
        }
    }

    fn from_proto(reason: Reason) -> Decoded<Self> {
        Ok(match reason {
            Reason::DamagedThroughIndex(index) => Self::DamagedThrough(live(index)?),
            Reason::NotInLog(_) => Self::NotInLog,
            Reason::MaybeLost(_) => Self::MaybeLost,
        })
    }
}

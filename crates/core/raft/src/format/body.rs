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
use crate::Round;
use crate::message::*;
use crate::rejoin::{Electorate, Testimony};

impl Body {
    pub(super) fn to_proto(&self) -> Kind {
        let copied = |nonce: &Nonce, commit: LogIndex, copy| {
            let (nonce, commit_index) = (nonce.0, commit.to_proto());
            Kind::CopyResponse(proto::CopyResponse { nonce, commit_index, copy: Some(copy) })
        };
        match self {
            Self::Append(Append { term, base, commit, piece, is_late: _ }) => {
                Kind::AppendRequest(proto::AppendRequest {
                    term: term.to_proto(),
                    checkpoint_index: base.to_proto(),
                    commit_index: commit.to_proto(),
                    entries: Some(piece.to_proto()),
                })
            }
            Self::Appended { term, through } => Kind::AppendAccepted(proto::AppendAccepted {
                term: term.to_proto(),
                match_index: through.to_proto(),
            }),
            Self::Mismatch(Mismatch { term, after, guess }) => {
                Kind::AppendRejected(proto::AppendRejected {
                    term: term.to_proto(),
                    rejected_index: after.to_proto(),
                    hint: Some(guess.to_proto()),
                })
            }
            Self::Heartbeat(Heartbeat { term, commit, goal, round }) => {
                Kind::HeartbeatRequest(proto::HeartbeatRequest {
                    term: term.to_proto(),
                    commit_index: commit.to_proto(),
                    leader_commit_index: goal.to_proto(),
                    read_round: round.0,
                })
            }
            Self::Alive(alive) => Kind::HeartbeatResponse(alive.to_proto()),
            Self::Canvass(Canvass { term, ballot, last }) => {
                Kind::VoteRequest(proto::VoteRequest {
                    term: term.to_proto(),
                    campaign: ballot.to_proto(),
                    last: Some(last.to_proto()),
                })
            }
            Self::Vote(Choice { term, ballot, granted }) => {
                Kind::VoteResponse(proto::VoteResponse {
                    term: term.to_proto(),
                    campaign: ballot.to_proto(),
                    is_granted: *granted,
                })
            }
            Self::Stand { term } => Kind::TimeoutNow(proto::TimeoutNow { term: term.to_proto() }),
            Self::Install { term, checkpoint } => Kind::InstallSnapshot(proto::InstallSnapshot {
                term: term.to_proto(),
                snapshot: Some(checkpoint.to_proto()),
            }),

            Self::Challenge(challenge) => Kind::Challenge(challenge.0),
            Self::Proof(challenge) => Kind::ChallengeResponse(challenge.0),

            Self::Ask(nonce) => Kind::RecoveryRequest(proto::RecoveryRequest { nonce: nonce.0 }),
            Self::Answer(nonce, testimony) => {
                let Testimony { term, last, is_complete, settled, pending, dismissed_at } =
                    testimony;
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
            Self::Ruling(Ruling { term, checkpoint, commit, is_learner }) => {
                Kind::NotAVoter(proto::NotAVoter {
                    term: term.to_proto(),
                    checkpoint: Some(checkpoint.to_proto()),
                    commit_index: commit.to_proto(),
                    is_learner: *is_learner,
                })
            }
            Self::NextPiece(NextPiece { nonce, target, base, after }) => {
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

            Self::WantCopy(wanted) => Kind::RepairRequest(wanted.to_proto()),
            Self::GoodEntries(piece) => Kind::RepairEntries(piece.to_proto()),
            Self::GoodCheckpoint(checkpoint) => Kind::RepairSnapshot(checkpoint.to_proto()),
            Self::NoCopy(wanted, why) => Kind::RepairRefused(proto::RepairRefused {
                request: Some(wanted.to_proto()),
                reason: Some(why.to_proto()),
            }),

            Self::WantPart(part) => Kind::ChunkRequest(part.to_proto()),
            Self::Part(part) => Kind::ChunkResponse(part.to_proto()),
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
                Self::Append(Append { term, base, commit, piece, is_late: false })
            }
            Kind::AppendAccepted(it) => {
                Self::Appended { term: term(it.term)?, through: live(it.match_index)? }
            }
            Kind::AppendRejected(it) => Self::Mismatch(Mismatch {
                term: term(it.term)?,
                after: live(it.rejected_index)?,
                guess: position(it.hint)?,
            }),
            Kind::HeartbeatRequest(it) => Self::Heartbeat(Heartbeat {
                term: term(it.term)?,
                commit: live(it.commit_index)?,
                goal: live(it.leader_commit_index)?,
                round: Round(it.read_round),
            }),
            Kind::HeartbeatResponse(it) => Self::Alive(live(it)?),
            Kind::VoteRequest(it) => Self::Canvass(Canvass {
                term: term(it.term)?,
                ballot: live(it.campaign)?,
                last: position(it.last)?,
            }),
            Kind::VoteResponse(it) => Self::Vote(Choice {
                term: term(it.term)?,
                ballot: live(it.campaign)?,
                granted: it.is_granted,
            }),
            Kind::TimeoutNow(it) => Self::Stand { term: term(it.term)? },
            Kind::InstallSnapshot(it) => {
                let term = term(it.term)?;
                let checkpoint = Parcel::from_proto(it.snapshot.ok_or(Malformed)?, payload)?;
                require(checkpoint.position.term <= term)?;
                Self::Install { term, checkpoint }
            }

            Kind::Challenge(count) => Self::Challenge(Challenge(count)),
            Kind::ChallengeResponse(count) => Self::Proof(Challenge(count)),

            Kind::RecoveryRequest(it) => Self::Ask(Nonce(it.nonce)),
            Kind::RecoveryResponse(it) => {
                let testimony = Testimony {
                    term: term(it.term)?,
                    last: it.last.map(|last| position(Some(last))).transpose()?,
                    is_complete: it.is_complete,
                    settled: required(it.committed_voters)?,
                    pending: live(it.pending_voters)?,
                    dismissed_at: position(it.dismissed_at)?,
                };
                Self::Answer(Nonce(it.nonce), testimony)
            }
            Kind::NotAVoter(it) => Self::Ruling(Ruling {
                term: term(it.term)?,
                checkpoint: position(it.checkpoint)?,
                commit: live(it.commit_index)?,
                is_learner: it.is_learner,
            }),
            Kind::CopyRequest(it) => Self::NextPiece(NextPiece {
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
                    Self::CopiedCheckpoint(nonce, Parcel::from_proto(snapshot, payload)?)
                }
                (nonce, Copied::Gone(_)) => Self::CopyGone(nonce),
            },

            Kind::RepairRequest(it) => Self::WantCopy(live(it)?),
            Kind::RepairEntries(it) => Self::GoodEntries(Piece::from_proto(it, payload)?),
            Kind::RepairSnapshot(it) => Self::GoodCheckpoint(Parcel::from_proto(it, payload)?),
            Kind::RepairRefused(it) => Self::NoCopy(required(it.request)?, required(it.reason)?),

            Kind::ChunkRequest(it) => Self::WantPart(Part::from_proto(it, Bytes::new())?),
            Kind::ChunkResponse(it) => Self::Part(Part::from_proto(it, std::mem::take(payload))?),
        })
    }
}

impl Format for Ballot {
    type Proto = i32;

    fn to_proto(&self) -> i32 {
        i32::from(match self {
            Self::Trial => proto::Campaign::PreVote,
            Self::Real => proto::Campaign::Election,
            Self::HandOver => proto::Campaign::Transfer,
        })
    }

    fn from_proto(proto: i32) -> Decoded<Self> {
        match proto.try_into() {
            Ok(proto::Campaign::PreVote) => Ok(Self::Trial),
            Ok(proto::Campaign::Election) => Ok(Self::Real),
            Ok(proto::Campaign::Transfer) => Ok(Self::HandOver),
            Ok(proto::Campaign::Unspecified) | Err(_) => Err(Malformed),
        }
    }
}

impl Format for Alive {
    type Proto = proto::HeartbeatResponse;

    fn to_proto(&self) -> Self::Proto {
        let Self { term, round, report } = *self;
        let Report {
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
        let report = Report {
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
        Ok(Self { term: term(proto.term)?, round: Round(proto.read_round), report })
    }
}

impl Format for Electorate {
    type Proto = proto::recovery_response::Voters;

    fn to_proto(&self) -> Self::Proto {
        let Self { as_of, voters } = self;
        Self::Proto { index: as_of.to_proto(), brokers: voters.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        Ok(Self { as_of: live(proto.index)?, voters: live(proto.brokers)? })
    }
}

impl Format for Wanted {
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

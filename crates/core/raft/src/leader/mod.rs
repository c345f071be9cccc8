//! Leading: taking proposals, and all that a leader does by itself. It is made afresh each term.
//!
//! It steps down if it no longer hears a majority, or commits nothing for 4 to 6 s. If the entry that is stuck is its
//! first, it stays for as long as no other replica could be elected.

mod follower;
mod followers;
mod inflights;
mod membership;
mod membership_queries;
mod quota;
mod read_index_requests;
mod replication;
mod transfer;

use std::time::Duration;

use bytes::Bytes;
use weir_log::{EntryKind, Membership, Standing, footprint};
use weir_types::{BrokerId, LogIndex, Moment, Position, format};

use self::follower::Follower;
use self::followers::{Followers, is_quorum};
use self::membership::MembershipStep;
use self::membership_queries::MembershipQueries;
use self::read_index_requests::ReadIndexRequests;
use self::replication::Replication;
use self::transfer::LeadershipTransfer;
use crate::config::LEADER_BACKLOG_BYTES;
use crate::raft_core::RaftCore;
use crate::{PromptRead, RaftEvent, ReadRound, TransferReason};

/// Each seal empties the log for a moment. A lead that went back to a short disk then would soon leave it again.
const FULLNESS_COUNTS_FOR: Duration = Duration::from_secs(30);

/// The entry was not taken, and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica does not lead its log, or cannot take an entry just now")]
pub struct NotLeader;

pub(crate) struct LeaderState {
    pub replication: Replication,
    since: Moment,
    heartbeat_at: Moment,
    commit_notice: CommitNotice,
    /// How far replication has come while entries have been waiting, and since when.
    waiting_at: Option<(LogIndex, Moment)>,
    /// The most that the log has lately held, and when.
    fullest: (u64, Moment),
    transfer: Option<LeadershipTransfer>,
    membership_queries: MembershipQueries,
    read_index_requests: ReadIndexRequests,
}

impl LeaderState {
    /// The election has just been won, and the term's first entry has been appended.
    pub fn new(raft: &mut RaftCore) -> Self {
        let (now, first) = (raft.now, raft.store().last.index);
        assert_eq!(raft.standing, Standing::Current, "only a disk that is current leads (I12)");
        assert_eq!(raft.store().last.term, raft.term(), "a term opens with an entry of its own");
        raft.read_index.begin_term(first);
        raft.is_full = false;
        Self {
            replication: Replication::new(raft),
            since: now,
            heartbeat_at: now,
            commit_notice: CommitNotice { last: first, grew_at: Moment::START, due: now },
            waiting_at: None,
            fullest: (0, Moment::START),
            transfer: None,
            membership_queries: MembershipQueries::default(),
            read_index_requests: ReadIndexRequests::default(),
        }
    }

    pub fn takes_proposals(&self, raft: &RaftCore) -> bool {
        self.transfer.is_none() && raft.writes.backlog() <= LEADER_BACKLOG_BYTES
    }

    pub fn propose(
        &mut self,
        raft: &mut RaftCore,
        kind: EntryKind,
        data: Bytes,
    ) -> Result<Position, NotLeader> {
        let bytes = footprint(data.len());
        if !self.takes_proposals(raft) || !raft.has_room_to_propose(bytes) {
            return Err(NotLeader);
        }
        let position = raft.originate(kind, data);
        self.replication.on_proposal(raft, kind, bytes);
        raft.read_index.ride_on(position.index);
        Ok(position)
    }

    /// Returns whether there is such a transferee. A leadership transfer that is under way goes on
    /// unchanged.
    pub fn transfer_leadership(
        &mut self,
        raft: &mut RaftCore,
        to: Option<BrokerId>,
        why: TransferReason,
    ) -> bool {
        let transfer = LeadershipTransfer::to(raft, self.followers(), to);
        self.begin_transfer(raft, transfer, why)
    }

    /// Likewise, to a voter that may avoid leading.
    pub fn transfer_leadership_through(
        &mut self,
        raft: &mut RaftCore,
        voter: BrokerId,
        why: TransferReason,
    ) -> bool {
        let transfer = LeadershipTransfer::through(raft, self.followers(), voter);
        self.begin_transfer(raft, transfer, why)
    }

    fn begin_transfer(
        &mut self,
        raft: &mut RaftCore,
        transfer: Option<LeadershipTransfer>,
        why: TransferReason,
    ) -> bool {
        let Some(transfer) = transfer else { return false };
        if self.transfer.is_none() {
            raft.tell(RaftEvent::Transferring { to: transfer.transferee, why });
            self.transfer = Some(transfer);
        }
        true
    }

    /// If the peer is no voter, it will be told so.
    pub fn on_membership_query(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        self.membership_queries.add(raft, peer);
    }

    pub fn on_read_index_request(&mut self, raft: &mut RaftCore, peer: BrokerId, round: ReadRound) {
        let is_settled = self.replication.is_settled(raft);
        self.read_index_requests.add(raft, peer, round, is_settled);
    }

    pub fn on_new_boot(&mut self, raft: &mut RaftCore, peer: BrokerId) {
        self.read_index_requests.withdraw(peer);
        self.membership_queries.withdraw(peer);
        self.replication.on_new_boot(raft, peer);
    }

    /// Looked at once in each heartbeat, and not before the voters have had the time to answer.
    pub fn has_lost_quorum(
        &self,
        raft: &RaftCore,
        timeout: Duration,
        patient_until: Moment,
    ) -> bool {
        let grace = (self.since + timeout).max(patient_until);
        let is_live = |(_, it): &(_, &Follower)| it.was_heard_within(timeout, raft.now);
        raft.now >= self.heartbeat_at.max(grace)
            && !is_quorum(raft, self.followers().voters(raft).filter(is_live).count())
    }

    /// Voters whose disks are full or stalled still answer heartbeats. Whoever waits for an entry,
    /// or to read behind it, would hang (P8).
    pub fn is_stalled(&mut self, raft: &RaftCore) -> bool {
        if raft.now < self.heartbeat_at {
            return false;
        }
        let (commit, last) = (raft.store().commit, raft.store().last.index);
        let (is_waiting, reached) = match commit < self.replication.first {
            // The others may have far to catch up before they can store the term's first entry.
            true => (self.has_ready_rivals(raft), self.followers().matched_by_a_quorum(raft)),
            false => (commit < last, commit),
        };
        let since = self.waiting_at.filter(|&(at, _)| at == reached).map_or(raft.now, |it| it.1);
        self.waiting_at = is_waiting.then_some((reached, since));
        is_waiting
            && raft.now - since >= raft.config.timing.commit_patience(self.has_a_full_voter(raft))
    }

    pub fn has_a_full_voter(&self, raft: &RaftCore) -> bool {
        self.followers().voters(raft).any(|(_, it)| it.report.full_since.is_some())
    }

    /// Whether a majority could go on without this leader. Otherwise its first entry makes it the only
    /// one that can be elected, and to step down would only interrupt a snapshot, or the sealing that
    /// makes room (I11).
    fn has_ready_rivals(&self, raft: &RaftCore) -> bool {
        let is_ready = |(voter, follower): &(BrokerId, &Follower)| {
            follower.report.full_since.is_none() && !self.replication.sends_snapshot(raft, *voter)
        };
        self.followers().live_voters(raft).filter(is_ready).count()
            > raft.store().voters().len() / 2
    }

    pub fn silent_voters(&self, raft: &RaftCore) -> Vec<BrokerId> {
        let voters = self.followers().voters(raft).map(|(voter, _)| voter);
        voters.filter(|&voter| !self.followers().is_live(raft, voter)).collect()
    }

    /// Returns when to look again.
    pub fn run(&mut self, raft: &mut RaftCore) -> Moment {
        let used = raft.store().space.used();
        if used >= self.fullest.0 || raft.now - self.fullest.1 > FULLNESS_COUNTS_FOR {
            self.fullest = (used, raft.now);
        }
        if raft.now >= self.heartbeat_at {
            self.heartbeat_at = raft.now.next_tick(raft.config.timing.heartbeat);
            self.replication.send_heartbeats(raft);
            if let Some(transferee) = transfer::transferee_if_stalled(raft, self.followers()) {
                self.transfer_leadership(raft, Some(transferee), TransferReason::DiskStalled);
            } else if let Some(transferee) = transfer::transferee_if_full(raft, self.followers()) {
                self.transfer_leadership(raft, Some(transferee), TransferReason::LogFull);
            } else if let Some(transferee) =
                transfer::transferee_if_short_of_disk(raft, self.followers())
            {
                self.transfer_leadership(raft, Some(transferee), TransferReason::DiskShort);
            } else if raft.orders.reads_hang_for.is_some() {
                let followers = self.followers();
                let fit = followers
                    .transferees(raft)
                    .map(|(voter, _)| voter)
                    .find(|&it| transfer::is_fit(raft, followers, it, raft.now));
                if fit.is_some() {
                    self.transfer_leadership(raft, fit, TransferReason::DiskUnreadable);
                }
            }
        }
        self.step_toward_wanted(raft);
        self.replication.replicate(raft);
        raft.apply_committed();
        self.run_read_index(raft);
        self.read_index_requests.answer_confirmed(raft);
        if self.replication.is_settled(raft) {
            self.membership_queries.answer(raft);
        }
        let followers = self.replication.followers();
        if let Some(failed) = self.transfer.take_if(|transfer| !transfer.run(raft, followers)) {
            raft.tell(RaftEvent::TransferFailed { to: failed.transferee });
        }
        self.heartbeat_at.min(self.tell_commit(raft))
    }

    fn step_toward_wanted(&mut self, raft: &mut RaftCore) {
        match membership::next_step(raft, &self.replication) {
            Some(MembershipStep::TransferLeadership) => {
                self.transfer_leadership(raft, None, TransferReason::Removed);
            }
            Some(MembershipStep::Propose { next, promoted }) if self.takes_proposals(raft) => {
                assert_is_safe_change(raft, &next);
                if let Some((promoted, disk)) = promoted {
                    let known = raft.disks.registration(promoted);
                    // Whoever is sent the entry is thereby told which disk it means.
                    if (known.term, known.disk) != (raft.term(), disk) {
                        raft.register(promoted, known.next_in(raft.term(), disk));
                    }
                    // raft-rs would commit at once whatever it shares with the new voter.
                    self.replication.start_over_with(raft, promoted);
                }
                // If this is refused, a later poll tries again.
                let _ = self.propose(raft, EntryKind::Membership, format::encode(&next));
            }
            _ => {}
        }
    }

    fn run_read_index(&mut self, raft: &mut RaftCore) {
        let applied = raft.applied();
        raft.read_index.end_entry_rounds(applied);
        self.end_heartbeat_round(raft);
        if raft.read_index.start_heartbeat_round(applied) {
            self.send_round(raft);
            // A sole voter waits for nobody.
            self.end_heartbeat_round(raft);
        }
    }

    pub fn start_prompt_read(&mut self, raft: &mut RaftCore) -> Option<PromptRead> {
        let committed = Some(raft.store().committed()).filter(|it| it.term == raft.term())?;
        let round = raft.read_index.start_prompt_round();
        self.send_round(raft);
        Some(PromptRead { round, committed })
    }

    pub fn may_answer(&self, raft: &RaftCore, read: PromptRead) -> bool {
        read.committed.term == raft.term()
            && read.committed.index <= raft.applied()
            && self.followers().have_answered(raft, read.round)
    }

    fn send_round(&mut self, raft: &mut RaftCore) {
        let voters: Vec<_> = self.followers().voters(raft).map(|(voter, _)| voter).collect();
        for voter in voters {
            self.replication.send_heartbeat(raft, voter);
        }
    }

    fn end_heartbeat_round(&self, raft: &mut RaftCore) {
        if let Some(round) = raft.read_index.heartbeat_round() {
            let has_quorum = self.followers().have_answered(raft, round);
            raft.read_index.end_heartbeat_round(has_quorum);
        }
    }

    /// Returns when to look again.
    fn tell_commit(&mut self, raft: &mut RaftCore) -> Moment {
        let has_readers = self.read_index_requests.has_readers(raft.now);
        let lull = raft.config.timing.round_trip() / if has_readers { 5 } else { 1 };
        let due = self.commit_notice.due(raft.now, raft.store().last.index, lull);
        if raft.now < due {
            return due;
        }
        self.replication.tell_commit(raft);
        Moment::NEVER
    }

    fn followers(&self) -> &Followers {
        self.replication.followers()
    }

    pub fn in_sync(&self, raft: &RaftCore, now: Moment) -> Vec<BrokerId> {
        self.followers().in_sync(raft, now)
    }

    pub fn is_fit_to_lead(&self, raft: &RaftCore, voter: BrokerId, now: Moment) -> bool {
        transfer::is_fit(raft, self.followers(), voter, now)
    }

    pub fn has_a_shorter_disk(&self, raft: &RaftCore, voter: BrokerId) -> bool {
        transfer::has_a_shorter_disk(raft, self.followers(), voter, self.fullest.0)
    }

    pub fn quota_for_the_log(&self, raft: &RaftCore) -> u64 {
        quota::for_the_log(raft, self.followers())
    }

    pub fn quota_for_ranges(&self, raft: &RaftCore) -> u64 {
        quota::for_ranges(raft, self.followers())
    }

    /// Among the voters, and the learners that are to vote.
    pub fn smallest_configured_quota(&self, raft: &RaftCore) -> u64 {
        let members = raft.store().voters().iter().chain(&raft.orders.wanted.voters);
        quota::smallest_configured(raft, self.followers(), members)
    }

    pub fn wants_a_short_log(&self, raft: &RaftCore, bytes: u64) -> bool {
        raft.orders.is_leaving || self.followers().any_must_catch_up(raft, bytes)
    }

    pub fn replicated_everywhere(&self, raft: &RaftCore) -> Option<LogIndex> {
        self.followers().replicated_everywhere(raft)
    }
}

/// Any majority of the old voters must overlap any of the new (thesis §4.1). A leader that has not
/// committed in its own term may not know of a rival's change, so it must make none.
fn assert_is_safe_change(raft: &RaftCore, next: &Membership) {
    let store = raft.store();
    let changed = store.voters().symmetric_difference(&next.voters).count();
    assert!(changed <= 1, "voters change one at a time");
    assert!(store.pending_membership().is_none(), "the last change is committed before the next");
    assert_eq!(store.committed().term, raft.term(), "a leader commits before it changes members");
}

/// When followers are told of a commit. On a busy log the next append does it at no cost, so it is
/// put off for a lull, a short one if followers have readers. On a quiet one, a heartbeat does it at
/// once.
struct CommitNotice {
    /// The end of the log as of the last poll, and when it last grew.
    last: LogIndex,
    grew_at: Moment,
    due: Moment,
}

impl CommitNotice {
    fn due(&mut self, now: Moment, last: LogIndex, lull: Duration) -> Moment {
        if last != self.last {
            let is_busy = now - self.grew_at < lull;
            *self = Self { last, grew_at: now, due: if is_busy { now + lull } else { now } };
        }
        self.due
    }
}

//! Leading: taking proposals, and all that a leader does by itself. It is made afresh each term.

mod follower;
mod followers;
mod hand_over;
mod membership;
mod petitions;
mod quota;
mod replication;
mod window;

use std::time::Duration;

use bytes::Bytes;
use weir_types::{BrokerId, LogIndex, Moment, Position, format};
use weir_wal::{EntryKind, Membership, Standing, footprint};

use self::followers::{Followers, is_quorum};
use self::hand_over::HandOver;
use self::membership::Step;
use self::petitions::Petitions;
use self::replication::Replication;
use crate::config::LEADER_BACKLOG_BYTES;
use crate::local::Local;
use crate::{RaftEvent, TransferReason};

/// The entry was not taken, and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica does not lead its log, or cannot take an entry just now")]
pub struct NotLeader;

pub(crate) struct Leader {
    pub replication: Replication,
    since: Moment,
    heartbeat_at: Moment,
    commit_notice: CommitNotice,
    /// The commit index at which entries have been waiting, and since when.
    waiting_at: Option<(LogIndex, Moment)>,
    hand_over: Option<HandOver>,
    petitions: Petitions,
}

impl Leader {
    /// The library has just won, and the term's first entry has been appended.
    pub fn new(local: &mut Local) -> Self {
        let (now, first) = (local.now, local.store().last.index);
        assert_eq!(local.standing, Standing::Current, "only a disk that is current leads (I12)");
        assert_eq!(local.store().last.term, local.term(), "a term opens with an entry of its own");
        local.confirmation.begin_term(first);
        local.is_full = false;
        Self {
            replication: Replication::new(local),
            since: now,
            heartbeat_at: now,
            commit_notice: CommitNotice { last: first, grew_at: Moment::START, due: now },
            waiting_at: None,
            hand_over: None,
            petitions: Petitions::default(),
        }
    }

    pub fn takes_proposals(&self, local: &Local) -> bool {
        self.hand_over.is_none() && local.writes.backlog() <= LEADER_BACKLOG_BYTES
    }

    pub fn propose(
        &mut self,
        local: &mut Local,
        kind: EntryKind,
        data: Bytes,
    ) -> Result<Position, NotLeader> {
        let bytes = footprint(data.len());
        if !self.takes_proposals(local) || !local.has_room_to_propose(bytes) {
            return Err(NotLeader);
        }
        let position = local.originate(kind, data);
        self.replication.on_proposal(local, kind, bytes);
        local.confirmation.ride_on(position.index);
        Ok(position)
    }

    /// Returns whether there is such an heir. A hand-over that is under way goes on unchanged.
    pub fn hand_over(
        &mut self,
        local: &mut Local,
        to: Option<BrokerId>,
        why: TransferReason,
    ) -> bool {
        let Some(hand_over) = HandOver::to(local, self.followers(), to) else { return false };
        if self.hand_over.is_none() {
            local.tell(RaftEvent::Transferring { to: hand_over.heir, why });
            self.hand_over = Some(hand_over);
        }
        true
    }

    /// If the peer is no voter, it will be told so.
    pub fn on_petition(&mut self, local: &mut Local, peer: BrokerId) {
        self.petitions.file(local, peer);
    }

    pub fn on_new_life(&mut self, local: &mut Local, peer: BrokerId) {
        self.petitions.withdraw(peer);
        self.replication.on_new_life(local, peer);
    }

    /// Looked at once in each heartbeat, and not before the voters have had the time to answer.
    pub fn has_lost_quorum(&self, local: &Local, patient_until: Moment) -> bool {
        let grace = (self.since + local.config.timing.election_max).max(patient_until);
        local.now >= self.heartbeat_at.max(grace)
            && !is_quorum(local, self.followers().live_voters(local).count())
    }

    /// Voters whose disks are full or stalled still answer heartbeats. Whoever waits for an entry,
    /// or to read behind it, would hang (P8). Nobody waits for a term's first entry.
    pub fn is_stalled(&mut self, local: &Local) -> bool {
        if local.now < self.heartbeat_at {
            return false;
        }
        let (commit, last) = (local.store().commit, local.store().last.index);
        let is_waiting = (self.replication.first..last).contains(&commit);
        let since = self.waiting_at.filter(|&(at, _)| at == commit).map_or(local.now, |it| it.1);
        self.waiting_at = is_waiting.then_some((commit, since));
        let is_full = self.followers().voters(local).any(|(_, it)| it.report.full_since.is_some());
        local.now - since >= local.config.timing.commit_patience(is_full) && is_waiting
    }

    pub fn silent_voters(&self, local: &Local) -> Vec<BrokerId> {
        let voters = self.followers().voters(local).map(|(voter, _)| voter);
        voters.filter(|&voter| !self.followers().is_live(local, voter)).collect()
    }

    /// Returns when to look again.
    pub fn run(&mut self, local: &mut Local) -> Moment {
        if local.now >= self.heartbeat_at {
            self.heartbeat_at = local.now + local.config.timing.heartbeat;
            self.replication.send_heartbeats(local);
            if let Some(heir) = hand_over::heir_if_stalled(local, self.followers()) {
                self.hand_over(local, Some(heir), TransferReason::DiskStalled);
            } else if let Some(heir) = hand_over::heir_if_full(local, self.followers()) {
                self.hand_over(local, Some(heir), TransferReason::LogFull);
            } else if let Some(heir) = hand_over::heir_if_short_of_disk(local, self.followers()) {
                self.hand_over(local, Some(heir), TransferReason::DiskShort);
            }
        }
        self.step_toward_wanted(local);
        self.replication.replicate(local);
        local.apply_committed();
        self.run_confirmation(local);
        if self.replication.is_settled(local) {
            self.petitions.rule(local);
        }
        let followers = self.replication.followers();
        if let Some(failed) = self.hand_over.take_if(|hand_over| !hand_over.run(local, followers)) {
            local.tell(RaftEvent::TransferFailed { to: failed.heir });
        }
        self.heartbeat_at.min(self.tell_commit(local))
    }

    fn step_toward_wanted(&mut self, local: &mut Local) {
        match membership::next_step(local, &self.replication) {
            Some(Step::HandOver) => {
                self.hand_over(local, None, TransferReason::Removed);
            }
            Some(Step::Propose { next, promoted }) if self.takes_proposals(local) => {
                assert_is_safe_change(local, &next);
                if let Some((promoted, disk)) = promoted {
                    let known = local.disks.registration(promoted);
                    // Whoever is sent the entry is thereby told which disk it means.
                    if (known.term, known.disk) != (local.term(), disk) {
                        local.register(promoted, known.next_in(local.term(), disk));
                    }
                    // The library would commit at once whatever it shares with the new voter.
                    self.replication.start_over_with(local, promoted);
                }
                // If this is refused, a later poll tries again.
                let _ = self.propose(local, EntryKind::Membership, format::encode(&next));
            }
            _ => {}
        }
    }

    fn run_confirmation(&mut self, local: &mut Local) {
        let applied = local.applied();
        local.confirmation.end_entry_rounds(applied);
        self.end_heartbeat_round(local);
        if local.confirmation.start_heartbeat_round(applied) {
            let voters: Vec<_> = self.followers().voters(local).map(|(voter, _)| voter).collect();
            for voter in voters {
                self.replication.send_heartbeat(local, voter);
            }
            // A sole voter waits for nobody.
            self.end_heartbeat_round(local);
        }
    }

    fn end_heartbeat_round(&self, local: &mut Local) {
        if let Some(round) = local.confirmation.heartbeat_round() {
            let has_quorum = self.followers().have_answered(local, round);
            local.confirmation.end_heartbeat_round(has_quorum);
        }
    }

    /// Returns when to look again.
    fn tell_commit(&mut self, local: &mut Local) -> Moment {
        let (last, lull) = (local.store().last.index, local.config.timing.round_trip());
        let due = self.commit_notice.due(local.now, last, lull);
        if local.now < due {
            return due;
        }
        self.replication.tell_commit(local);
        Moment::NEVER
    }

    fn followers(&self) -> &Followers {
        self.replication.followers()
    }

    pub fn in_sync(&self, local: &Local, now: Moment) -> Vec<BrokerId> {
        self.followers().in_sync(local, now)
    }

    pub fn is_fit_to_lead(&self, local: &Local, voter: BrokerId, now: Moment) -> bool {
        hand_over::is_fit(local, self.followers(), voter, now)
    }

    pub fn has_a_shorter_disk(&self, local: &Local, voter: BrokerId) -> bool {
        hand_over::has_a_shorter_disk(local, self.followers(), voter)
    }

    pub fn quota_for_the_log(&self, local: &Local) -> u64 {
        quota::for_the_log(local, self.followers())
    }

    pub fn quota_for_ranges(&self, local: &Local) -> u64 {
        quota::for_ranges(local, self.followers())
    }

    /// Among the voters, and the learners that are to vote.
    pub fn smallest_configured_quota(&self, local: &Local) -> u64 {
        let members = local.store().voters().iter().chain(&local.orders.wanted.voters);
        quota::smallest_configured(local, self.followers(), members)
    }

    pub fn replicated_everywhere(&self, local: &Local) -> Option<LogIndex> {
        self.followers().replicated_everywhere(local)
    }
}

/// Any majority of the old voters must overlap any of the new (thesis §4.1). A leader that has not
/// committed in its own term may not know of a rival's change, so it must make none.
fn assert_is_safe_change(local: &Local, next: &Membership) {
    let store = local.store();
    let changed = store.voters().symmetric_difference(&next.voters).count();
    assert!(changed <= 1, "voters change one at a time");
    assert!(store.pending_membership().is_none(), "the last change is committed before the next");
    assert_eq!(store.committed().term, local.term(), "a leader commits before it changes members");
}

/// When followers are told of a commit. On a busy log the next append does it at no cost, so it is
/// put off for a lull. On a quiet one, a heartbeat does it at once.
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

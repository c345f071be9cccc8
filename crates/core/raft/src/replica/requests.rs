//! What the node wants of a replica.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use weir_log::{Checkpoint, CleanStop, EntryKind, Membership, Standing};
use weir_types::{BrokerId, Moment, Position};

use super::{Replica, Role};
use crate::raft_event::StepDownReason;
use crate::{NotLeader, PromptRead, Quota, RaftEvent, ReadRound, TransferReason};

impl Replica {
    /// Adds one entry. Its fate is known from the position that is later applied at its index.
    ///
    /// Also refused during a leadership transfer, and rather than exceed the quota or swamp the
    /// disk.
    pub fn propose(&mut self, data: Bytes) -> Result<Position, NotLeader> {
        let Role::Leader(leader) = &mut self.role else { return Err(NotLeader) };
        let position = leader.propose(&mut self.raft, EntryKind::Command, data)?;
        self.is_stirred = true;
        Ok(position)
    }

    /// ReadIndex (thesis §6.4).
    ///
    /// Once `confirmed()` reaches the round returned, a quorum has confirmed this leader after this
    /// call, and every entry that it held at the call has been applied, one of its own term too.
    pub fn request_read_index(&mut self) -> ReadRound {
        self.is_stirred = true;
        self.raft.request_read_index()
    }

    /// ReadIndex for a read that need see only what is committed. It costs a heartbeat to each voter.
    ///
    /// Only a leader that has committed an entry of its own term can start one.
    pub fn start_prompt_read(&mut self) -> Option<PromptRead> {
        let Role::Leader(leader) = &mut self.role else { return None };
        self.is_stirred = true;
        leader.start_prompt_read(&mut self.raft)
    }

    /// Whether a quorum has confirmed this leader since the read's start, and all that was committed
    /// by then has been applied.
    pub fn may_answer(&self, read: PromptRead) -> bool {
        self.as_leader().is_some_and(|leader| leader.may_answer(&self.raft, read))
    }

    /// ReadIndex on a follower. Every broker must be at cluster version 2.
    ///
    /// Once `confirmed_by_leader()` reaches the round returned, this replica has applied all that
    /// was committed before this call. That may never happen.
    pub fn ask_leader_for_read_index(&mut self) -> ReadRound {
        self.is_stirred = true;
        self.follower_reads.ask()
    }

    /// Replaces the log up to `through`, which has been applied, with the state as of then.
    /// If the disk has no room for that, it happens as soon as there is.
    pub fn truncate(&mut self, through: Position, state: Bytes) {
        let store = self.raft.store();
        if through.index > store.base() && through.index <= store.commit && store.holds(through) {
            let membership = store.membership_at(through.index).clone();
            let checkpoint = Checkpoint { position: through, membership, state };
            if !self.raft.has_room_to_truncate(&checkpoint) {
                self.postponed_truncation = Some((through, checkpoint.state));
                return;
            }
            self.postponed_truncation = None;
            self.raft.take_checkpoint(checkpoint);
            self.is_stirred = true;
        }
    }

    /// A later truncation will bring a checkpoint of this size. No earlier one takes the room for it.
    pub fn expect_checkpoint(&mut self, bytes: usize) {
        self.raft.coming_checkpoint = bytes as u64;
    }

    /// Campaigns at once and keeps trying for a while: for the preferred leader of a new log.
    pub fn campaign(&mut self) {
        if self.leader().is_none() {
            self.election.timer.hasten(self.raft.now);
            self.is_stirred = true;
        }
    }

    /// Takes no more proposals, and has the voter campaign as soon as it holds every entry. `None`
    /// picks the best one. Nothing happens if the voter is not live or is leaving, nor during
    /// another leadership transfer.
    pub fn transfer_leadership(&mut self, to: Option<BrokerId>, why: TransferReason) {
        if let Role::Leader(leader) = &mut self.role {
            self.is_stirred |= leader.transfer_leadership(&mut self.raft, to, why);
        }
    }

    /// Likewise, though the voter may avoid leading. It is expected to pass the lead on.
    pub fn transfer_leadership_through(&mut self, voter: BrokerId, why: TransferReason) {
        if let Role::Leader(leader) = &mut self.role {
            self.is_stirred |= leader.transfer_leadership_through(&mut self.raft, voter, why);
        }
    }

    /// Its broker is shutting down: it goes on voting, but no longer campaigns.
    pub fn leave(&mut self) {
        self.raft.orders.is_leaving = true;
    }

    /// While this is set it hears no peer and does not lead, so its log stays as it is.
    pub fn silence(&mut self, is_silenced: bool) {
        self.is_stirred |= is_silenced != self.raft.orders.is_silenced;
        self.raft.orders.is_silenced = is_silenced;
        if is_silenced && self.as_leader().is_some() {
            self.step_down(StepDownReason::Silenced);
        }
    }

    /// While this is set it campaigns only once the others have failed to, and is no transferee.
    pub fn avoid_leading(&mut self, avoids: bool) {
        self.raft.orders.avoids_leading = avoids;
    }

    /// The brokers that are to take the lead of some other log back from this one. They should catch
    /// up with that log first.
    pub fn set_stood_in_for(&mut self, brokers: BTreeSet<BrokerId>) {
        self.raft.orders.stood_in_for = brokers;
    }

    /// The voters that a majority finds clearly slower than the rest. If the leader is one, it gives
    /// way or is replaced. If this replica is one, it avoids leading.
    pub fn set_limping(&mut self, voters: BTreeSet<BrokerId>) {
        self.is_stirred |= voters != self.raft.orders.limping;
        self.raft.orders.limping = voters;
    }

    /// The brokers that have limped lately. Any other voter comes first when a new leader is needed.
    pub fn set_quarantined(&mut self, brokers: BTreeSet<BrokerId>) {
        self.raft.orders.quarantined = brokers;
    }

    /// The operator says that this mute replica's disk is current. It starts without the answers
    /// that are missing, but still takes a better log from a voter that does answer.
    ///
    /// Nothing happens if the replica knows better.
    pub fn vouch(&mut self) {
        if !self.is_damaged()
            && let Role::Mute(rejoin) = &mut self.role
        {
            rejoin.vouch();
            self.is_stirred = true;
        }
    }

    /// Whether claiming this proof would give it its voice back.
    pub fn awaits_claim_of(&self, stop: CleanStop) -> bool {
        self.raft.standing == Standing::Unproven && self.raft.clean_stop == Some(stop)
    }

    /// The node is about to claim the proof. Once the rejoin has registered a new id for the disk
    /// that is of no use, and a voter that failed just then would leave the replica mute.
    pub fn expect_claim_until(&mut self, due: Moment) {
        self.raft.orders.claim_due = due;
        self.is_stirred = true;
    }

    /// This process, and no other, has claimed the proof of a clean stop. If that is the one that
    /// the disk names, the replica goes on as after a crash.
    pub fn claimed(&mut self, stop: CleanStop) {
        if self.awaits_claim_of(stop) {
            assert!(self.is_mute(), "a rejoin gives the disk a new id before it gives it a voice");
            self.role = Role::Follower;
            self.raft.prove();
            self.raft.tell(RaftEvent::ClaimedCleanStop);
            self.goal = Some(self.raft.store().commit);
            self.election.timer.wait(self.raft.now);
            self.is_stirred = true;
        }
    }

    /// Whenever this replica leads, it steps toward `wanted`: it adds learners, promotes them as
    /// they catch up, and only then removes voters. If it is to go itself, it transfers leadership.
    pub fn set_wanted(&mut self, wanted: Membership) {
        self.is_stirred |= wanted != self.raft.orders.wanted;
        self.raft.orders.wanted = wanted;
    }

    /// Whom to ask besides the voters in its own log, which may be missing or out of date.
    pub fn set_contacts(&mut self, contacts: BTreeSet<BrokerId>) {
        self.is_stirred |= contacts != self.raft.orders.contacts;
        self.raft.orders.contacts = contacts;
    }

    /// The log is meant to grow to this many more brokers. So a disk that says that this replica
    /// is the only voter is not believed until as many have been asked, and know no better.
    pub fn expect_peers(&mut self, peers: usize) {
        self.is_stirred |= peers != self.raft.orders.expected_peers;
        self.raft.orders.expected_peers = peers;
    }

    /// While this is set, a disk without a proof is not believed that this replica is the only voter.
    pub fn doubt_being_alone(&mut self, doubts: bool) {
        self.is_stirred |= doubts != self.raft.orders.doubts_being_alone;
        self.raft.orders.doubts_being_alone = doubts;
    }

    /// It takes hold at once, whatever the log holds.
    pub fn set_quota(&mut self, quota: Quota) {
        self.raft.set_quota(quota);
        self.retry_truncation();
    }

    pub(super) fn retry_truncation(&mut self) {
        if let Some((through, state)) = self.postponed_truncation.take() {
            self.truncate(through, state);
        }
    }

    /// Lowers the quota's limit, if that leaves more than this `room`.
    pub fn limit_room(&mut self, room: u64) {
        let space = &self.raft.store().space;
        let limit = space.quota.limit.min(space.used() + room);
        self.raft.set_quota(Quota { limit, ..space.quota });
    }

    /// The other members' shares of `log.capacity`, for as long as they have not said themselves.
    pub fn set_configured_quotas(&mut self, quotas: BTreeMap<BrokerId, u64>) {
        self.raft.orders.configured_quotas = quotas;
    }

    /// The largest footprint that `propose` would take now, if that is `at_least` this much.
    pub fn room_to_propose(&mut self, at_least: u64) -> Option<u64> {
        let room = self.raft.store().space.room_for_proposals();
        self.raft.has_room_to_propose(at_least).then_some(room)
    }

    /// The node has asked the log for the room that `usage` said it lacks.
    pub fn forget_lack(&mut self) {
        self.raft.lacks = 0;
    }
}

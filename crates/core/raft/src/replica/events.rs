//! What happens to a replica: messages, closed sockets and the disk's answers. Each is taken to the
//! part that it is for, which depends on the role.

use weir_log::{Damage, Entry, ReadError};
use weir_types::{BrokerId, Moment, Position};

use super::{Replica, Role};
use crate::message::{AppendRejected, HeartbeatResponse, Message, NotAVoter, Rpc, SnapshotPart};
use crate::raft_core::{Heard, RaftInput, ReadFor};
use crate::{ReadId, WriteId, following, rejoin};

impl Replica {
    pub fn receive(&mut self, now: Moment, from: BrokerId, message: Message) {
        self.stir(now);
        if from == self.raft.config.me || self.raft.orders.is_silenced {
            return;
        }
        let news = self.raft.learn_disks(from, &message);
        if !news.is_empty() {
            self.on_new_disks(&news);
        }
        match self.raft.admit(from, message) {
            Some(Heard::Said(body)) => self.on_body(from, body),
            Some(Heard::SignOfLife) => self.election.timer.on_sign_of_life(self.raft.now, from),
            Some(Heard::NewBoot { is_first }) => self.on_new_boot(from, is_first),
            None => {}
        }
        self.follow_raft_rs();
    }

    pub(super) fn on_body(&mut self, from: BrokerId, body: Rpc) {
        let is_mute = self.is_mute();
        let Some(body) = self.snapshots.unless_offered(&mut self.raft, from, body, is_mute) else {
            return;
        };
        let Self { raft, role, election, copiers, repair, donor, .. } = self;
        if let Role::Leader(leader) = role
            && matches!(body, Rpc::RecoveryRequest(_) | Rpc::VoteRequest(_))
        {
            leader.on_membership_query(raft, from);
        }
        match (body, role) {
            // In every role, it helps others to rejoin.
            (Rpc::RecoveryRequest(nonce), _) => rejoin::answer(raft, from, nonce),
            (Rpc::CopyRequest(asked), _) => copiers.on_copy_request(raft, from, asked),
            (Rpc::NotAVoter(answer), _) => self.on_not_a_voter(from, answer),

            // And damage is repaired in every role.
            (Rpc::RepairRequest(wanted), _) => donor.on_repair_request(raft, from, wanted),
            (Rpc::RepairEntries(piece), _) => repair.on_entries(raft, from, piece.entries),
            (Rpc::RepairSnapshot(snapshot), _) => repair.on_checkpoint(raft, from, snapshot.into()),
            (Rpc::RepairRefused(wanted, why), _) => repair.on_repair_refused(from, wanted, why),

            (Rpc::PartRequest(wanted), _) => raft.send_part(from, wanted),
            (Rpc::PartResponse(part), _) => self.on_part(from, part),

            (body, Role::Mute(rejoin)) => rejoin.hear(raft, from, body),

            (Rpc::VoteRequest(request), _) => election.on_vote_request(raft, from, request),
            (Rpc::VoteResponse(response), _) => election.on_vote_response(raft, from, response),
            (Rpc::TimeoutNow { term }, _) => election.on_timeout_now(raft, from, term),

            (Rpc::HeartbeatRequest(_) | Rpc::AppendRequest(_) | Rpc::InstallSnapshot { .. }, _)
                if election.ouster.shuns(raft, from) => {}
            (Rpc::HeartbeatRequest(heartbeat), _) => {
                if following::on_heartbeat(raft, from, heartbeat) {
                    self.heard_from_leader(from);
                    self.goal = self.goal.or(heartbeat.goal);
                    self.is_non_member = false;
                }
            }
            (Rpc::AppendRequest(append), _) => {
                if following::on_append(raft, from, append) {
                    self.heard_from_leader(from);
                }
            }
            (Rpc::InstallSnapshot { term, checkpoint }, _) => {
                if following::on_install_snapshot(raft, from, term, checkpoint.into()) {
                    self.heard_from_leader(from);
                }
            }

            (Rpc::HeartbeatResponse(response), Role::Leader(leader))
                if response.term == raft.term() =>
            {
                leader.replication.on_heartbeat_response(raft, from, response);
            }
            (Rpc::AppendAccepted { term, through }, Role::Leader(leader))
                if term == raft.term() =>
            {
                leader.replication.on_append_accepted(raft, from, through);
            }
            (Rpc::AppendRejected(rejected), Role::Leader(leader))
                if rejected.term == raft.term() =>
            {
                leader.replication.on_append_rejected(raft, from, rejected);
            }
            (Rpc::ReadIndexRequest { term, round }, Role::Leader(leader))
                if term == raft.term() =>
            {
                leader.on_read_index_request(raft, from, round);
            }
            (Rpc::ReadIndexResponse { round, commit }, _) => {
                following::on_read_index(raft, from, commit);
                self.follower_reads.on_response(round, commit);
            }
            // An answer to a leader that it is not. Only the term may be news.
            (
                Rpc::HeartbeatResponse(HeartbeatResponse { term, .. })
                | Rpc::ReadIndexRequest { term, .. }
                | Rpc::AppendAccepted { term, .. }
                | Rpc::AppendRejected(AppendRejected { term, .. }),
                _,
            ) => raft.step(from, term, RaftInput::HeartbeatResponse),

            // These end at the fence, or were for a rejoin that is over.
            (Rpc::Challenge(_) | Rpc::ChallengeResponse(_) | Rpc::RecoveryResponse(..), _) => {}
            (Rpc::CopiedCheckpoint(..) | Rpc::CopiedEntries { .. } | Rpc::CopyGone(_), _) => {}
        }
    }

    fn on_part(&mut self, from: BrokerId, part: SnapshotPart) {
        if let Role::Mute(rejoin) = &mut self.role
            && self.snapshots.is_downloading_from(from)
        {
            rejoin.on_sign_of_progress(self.raft.now, from);
        }
        if let Some(whole) = self.snapshots.on_part(&mut self.raft, from, part) {
            self.on_body(from, whole);
        }
    }

    fn heard_from_leader(&mut self, leader: BrokerId) {
        self.election.timer.heard_from_leader(self.raft.now, leader);
    }

    fn on_not_a_voter(&mut self, from: BrokerId, answer: NotAVoter) {
        let raft = &mut self.raft;
        // One that campaigned as it was removed has a higher term than the leader for good.
        // That it has not been taken back since shows in its log.
        let committed = Position { term: answer.term, index: answer.commit };
        if answer.term >= raft.term() || (!answer.is_learner && raft.store().last <= committed) {
            self.is_non_member = !answer.is_learner;
        }
        if !answer.is_learner {
            // A leader tells nobody that it is no voter before it has committed an entry of its own
            // term.
            raft.dismissed_at = raft.dismissed_at.max(committed);
        }
        if let Role::Mute(rejoin) = &mut self.role {
            rejoin.on_not_a_voter(raft, from, answer);
        }
    }

    fn on_new_boot(&mut self, peer: BrokerId, is_first: bool) {
        let raft = &mut self.raft;
        if !is_first {
            self.election.on_restart_of(raft, peer);
        }
        self.repair.on_new_boot(raft, peer);
        self.snapshots.on_new_boot(peer);
        match &mut self.role {
            Role::Mute(rejoin) => rejoin.ask(raft, peer),
            Role::OnProbation(_) => {}
            Role::Follower => self.election.request_votes_again(raft),
            Role::Leader(leader) => leader.on_new_boot(raft, peer),
        }
    }

    /// A socket to or from the peer has closed: it may be dead, and messages may have been lost.
    pub fn peer_closed(&mut self, now: Moment, peer: BrokerId) {
        self.stir(now);
        match &mut self.role {
            Role::Leader(leader) => leader.replication.on_closed(&mut self.raft, peer),
            _ => self.election.suspect(&mut self.raft, peer),
        }
    }

    /// Every write up to and including `through` is durable.
    pub fn written(&mut self, now: Moment, through: WriteId) {
        self.stir(now);
        if let Some(vote_took) = self.raft.written(now, through) {
            self.election.timer.allow_for_slow_disks(now, vote_took);
        }
        self.follow_raft_rs();
        self.retry_truncation();
    }

    pub fn read_done(&mut self, now: Moment, id: ReadId, result: Result<Vec<Entry>, ReadError>) {
        self.stir(now);
        let raft = &mut self.raft;
        let Some(reader) = raft.finish_read(id) else { return };
        let mut entries = match result {
            Ok(entries) => entries,
            Err(ReadError::Damaged { first, last }) => {
                if let ReadFor::Repair(peer) = reader {
                    self.donor.on_damage(raft, peer, first, last);
                }
                return self.report_damage(now, Damage::of_entries(first, last));
            }
            Err(ReadError::Gone) => return raft.pause_reads(now),
        };
        // The log may have been cut or truncated while the read was under way.
        let held = entries.iter().take_while(|entry| raft.store().holds(entry.position)).count();
        entries.truncate(held);
        match (reader, &mut self.role) {
            (ReadFor::StateMachine, _) => entries.into_iter().for_each(|it| raft.apply_if_next(it)),
            (ReadFor::Copier(peer), _) => self.copiers.on_read(raft, peer, entries),
            (ReadFor::Repair(peer), _) => self.donor.on_read(raft, peer, entries),
            (ReadFor::Follower(peer), Role::Leader(leader)) => {
                leader.replication.on_read(raft, peer, entries);
            }
            (ReadFor::Follower(_), _) => {}
        }
    }
}

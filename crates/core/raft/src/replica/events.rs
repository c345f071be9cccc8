//! What happens to a replica: messages, closed sockets and the disk's answers. Each is taken to the
//! part that it is for, which depends on the role.

use weir_types::{BrokerId, Moment, Position};
use weir_wal::{Damage, Entry, ReadError};

use super::{Replica, Role};
use crate::local::{Heard, Input, Reader};
use crate::message::{Alive, Body, Message, Mismatch, Part, Ruling};
use crate::{ReadId, WriteId, following, rejoin};

impl Replica {
    pub fn receive(&mut self, now: Moment, from: BrokerId, message: Message) {
        self.stir(now);
        if from == self.local.config.me {
            return;
        }
        let news = self.local.learn_disks(from, &message);
        if !news.is_empty() {
            self.on_new_disks(&news);
        }
        match self.local.admit(from, message) {
            Some(Heard::Said(body)) => self.on_body(from, body),
            Some(Heard::SignOfLife) => self.election.timer.on_sign_of_life(self.local.now, from),
            Some(Heard::NewLife { is_first }) => self.on_new_life(from, is_first),
            None => {}
        }
        self.follow_library();
    }

    pub(super) fn on_body(&mut self, from: BrokerId, body: Body) {
        let is_mute = self.is_mute();
        let Some(body) = self.snapshots.unless_offered(&mut self.local, from, body, is_mute) else {
            return;
        };
        let Self { local, role, election, copiers, repair, donor, .. } = self;
        if let Role::Leader(leader) = role
            && matches!(body, Body::Ask(_) | Body::Canvass(_))
        {
            leader.on_petition(local, from);
        }
        match (body, role) {
            // In every role, it helps others to rejoin.
            (Body::Ask(nonce), _) => rejoin::answer(local, from, nonce),
            (Body::NextPiece(asked), _) => copiers.on_next_piece(local, from, asked),
            (Body::Ruling(ruling), _) => self.on_ruling(from, ruling),

            // And damage is repaired in every role.
            (Body::WantCopy(wanted), _) => donor.on_want_copy(local, from, wanted),
            (Body::GoodEntries(piece), _) => repair.on_entries(local, from, piece.entries),
            (Body::GoodCheckpoint(parcel), _) => repair.on_checkpoint(local, from, parcel.into()),
            (Body::NoCopy(wanted, why), _) => repair.on_no_copy(from, wanted, why),

            (Body::WantPart(wanted), _) => local.send_part(from, wanted),
            (Body::Part(part), _) => self.on_part(from, part),

            (body, Role::Mute(rejoin)) => rejoin.hear(local, from, body),

            (Body::Canvass(canvass), _) => election.on_canvass(local, from, canvass),
            (Body::Vote(choice), _) => election.on_vote(local, from, choice),
            (Body::Stand { term }, _) => election.on_stand(local, from, term),

            (Body::Heartbeat(heartbeat), _) => {
                if following::on_heartbeat(local, from, heartbeat) {
                    self.heard_from_leader(from);
                    self.goal = self.goal.or(heartbeat.goal);
                    self.is_ruled_out = false;
                }
            }
            (Body::Append(append), _) => {
                if following::on_append(local, from, append) {
                    self.heard_from_leader(from);
                }
            }
            (Body::Install { term, checkpoint }, _) => {
                if following::on_install(local, from, term, checkpoint.into()) {
                    self.heard_from_leader(from);
                }
            }

            (Body::Alive(alive), Role::Leader(leader)) if alive.term == local.term() => {
                leader.replication.on_alive(local, from, alive);
            }
            (Body::Appended { term, through }, Role::Leader(leader)) if term == local.term() => {
                leader.replication.on_appended(local, from, through);
            }
            (Body::Mismatch(mismatch), Role::Leader(leader)) if mismatch.term == local.term() => {
                leader.replication.on_mismatch(local, from, mismatch);
            }
            // An answer to a leader that it is not. Only the term may be news.
            (
                Body::Alive(Alive { term, .. })
                | Body::Appended { term, .. }
                | Body::Mismatch(Mismatch { term, .. }),
                _,
            ) => local.step(from, term, Input::Alive),

            // These end at the fence, or were for a rejoin that is over.
            (Body::Challenge(_) | Body::Proof(_) | Body::Answer(..), _) => {}
            (Body::CopiedCheckpoint(..) | Body::CopiedEntries { .. } | Body::CopyGone(_), _) => {}
        }
    }

    fn on_part(&mut self, from: BrokerId, part: Part) {
        if let Role::Mute(rejoin) = &mut self.role
            && self.snapshots.is_downloading_from(from)
        {
            rejoin.on_sign_of_progress(self.local.now, from);
        }
        if let Some(whole) = self.snapshots.on_part(&mut self.local, from, part) {
            self.on_body(from, whole);
        }
    }

    fn heard_from_leader(&mut self, leader: BrokerId) {
        self.election.timer.heard_from_leader(self.local.now, leader);
    }

    fn on_ruling(&mut self, from: BrokerId, ruling: Ruling) {
        let local = &mut self.local;
        // One that stood for election as it was removed has a higher term than the leader for good.
        // That it has not been taken back since shows in its log.
        let committed = Position { term: ruling.term, index: ruling.commit };
        if ruling.term >= local.term() || (!ruling.is_learner && local.store().last <= committed) {
            self.is_ruled_out = !ruling.is_learner;
        }
        if !ruling.is_learner {
            // A leader rules on nobody before it has committed an entry of its own term.
            local.dismissed_at = local.dismissed_at.max(committed);
        }
        if let Role::Mute(rejoin) = &mut self.role {
            rejoin.on_ruling(local, from, ruling);
        }
    }

    fn on_new_life(&mut self, peer: BrokerId, is_first: bool) {
        let local = &mut self.local;
        if !is_first {
            self.election.on_restart_of(local, peer);
        }
        self.repair.on_new_life(local, peer);
        self.snapshots.on_new_life(peer);
        match &mut self.role {
            Role::Mute(rejoin) => rejoin.ask(local, peer),
            Role::OnProbation(_) => {}
            Role::Follower => self.election.canvass_again(local),
            Role::Leader(leader) => leader.on_new_life(local, peer),
        }
    }

    /// A socket to or from the peer has closed: it may be dead, and messages may have been lost.
    pub fn peer_closed(&mut self, now: Moment, peer: BrokerId) {
        self.stir(now);
        match &mut self.role {
            Role::Leader(leader) => leader.replication.resend(&mut self.local, peer),
            _ => self.election.suspect(&mut self.local, peer),
        }
    }

    /// Every write up to and including `through` is durable.
    pub fn written(&mut self, now: Moment, through: WriteId) {
        self.stir(now);
        if let Some(vote_took) = self.local.written(now, through) {
            self.election.timer.allow_for_slow_disks(now, vote_took);
        }
        self.follow_library();
    }

    pub fn read_done(&mut self, now: Moment, id: ReadId, result: Result<Vec<Entry>, ReadError>) {
        self.stir(now);
        let local = &mut self.local;
        let Some(reader) = local.finish_read(id) else { return };
        let mut entries = match result {
            Ok(entries) => entries,
            Err(ReadError::Damaged { first, last }) => {
                if let Reader::Repair(peer) = reader {
                    self.donor.on_damage(local, peer, first, last);
                }
                return self.report_damage(now, Damage::of_entries(first, last));
            }
            Err(ReadError::Gone) => return local.pause_reads(now),
        };
        // The log may have been cut or truncated while the read was under way.
        let held = entries.iter().take_while(|entry| local.store().holds(entry.position)).count();
        entries.truncate(held);
        match (reader, &mut self.role) {
            (Reader::StateMachine, _) => entries.into_iter().for_each(|it| local.apply_if_next(it)),
            (Reader::Copier(peer), _) => self.copiers.on_read(local, peer, entries),
            (Reader::Repair(peer), _) => self.donor.on_read(local, peer, entries),
            (Reader::Follower(peer), Role::Leader(leader)) => {
                leader.replication.on_read(local, peer, entries);
            }
            (Reader::Follower(_), _) => {}
        }
    }
}

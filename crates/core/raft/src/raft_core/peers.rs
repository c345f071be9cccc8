//! The way to the peers, through the two fences of I12: `boots` and `disks`.

use weir_log::{Change, DiskId, OwnDisk, Registration};
use weir_types::{BootId, BrokerId};

use super::RaftCore;
use super::boots::{Boots, Heard};
use crate::message::{Message, Rpc};
use crate::random::scramble;

impl RaftCore {
    /// Stores what the sender knows of whose disk is whose. Returns the brokers that it was news of.
    pub fn learn_disks(&mut self, from: BrokerId, message: &Message) -> Vec<BrokerId> {
        self.disks.note_shown(from, message.sender, message.credentials.digest);
        let told = message.credentials.registry.iter().flat_map(|registry| registry.iter());
        told.filter(|&(broker, it)| self.register(broker, it)).map(|(broker, _)| broker).collect()
    }

    pub fn admit(&mut self, from: BrokerId, message: Message) -> Option<Heard> {
        let is_voter = self.store().voters().contains(&from);
        let is_registered = self.disks.registration(from).disk == message.credentials.disk;
        self.has_met_a_voter |= is_voter && message.receiver == Some(self.boots.own());
        let mut replies = Vec::new();
        let heard = if is_voter && !is_registered && message.body.needs_a_voice() {
            // The challenge carries the registry, which tells it that it is superseded.
            self.boots.greet(self.now, from, &mut replies);
            None
        } else {
            self.boots.admit(self.now, from, message, &mut replies)
        };
        self.post(from, replies);
        heard
    }

    /// It leaves once the writes that it speaks for are durable. A stranger is greeted instead.
    pub fn send(&mut self, to: BrokerId, body: Rpc) {
        let Some(boot_id) = self.boots.of(to) else { return self.greet_if_stranger(to) };
        let message = self.message(to, Some(boot_id), body);
        self.writes.send_or_hold(to, message, &mut self.effects);
    }

    pub fn greet_if_stranger(&mut self, peer: BrokerId) {
        if self.boots.of(peer).is_none() {
            let mut greeting = Vec::new();
            self.boots.greet(self.now, peer, &mut greeting);
            self.post(peer, greeting);
        }
    }

    pub fn challenge(&mut self, peer: BrokerId) {
        let challenge = self.boots.challenge(self.now, peer);
        self.post(peer, [challenge]);
    }

    /// As if it had restarted: no peer will count what it has said so far.
    pub fn begin_new_boot(&mut self) {
        let boot_id = BootId(scramble(self.boots.own().0));
        self.boots = Boots::new(boot_id, self.config.timing.round_trip());
        self.writes.drop_held();
        self.reads.abandon();
    }

    /// Returns whether it was news.
    pub fn register(&mut self, broker: BrokerId, registration: Registration) -> bool {
        let is_news = self.disks.raise(broker, registration);
        if is_news {
            self.write(Change::Register(broker, registration));
        }
        is_news
    }

    /// For a voter that rejoins: supersedes every disk that its broker is known to have had.
    pub fn register_new_disk(&mut self) -> DiskId {
        let id = self.draw_disk_id();
        self.identify(OwnDisk { id, since: self.disks.registration(self.config.me).next(id) });
        id
    }

    /// For a learner that rejoins. A copy of its disk may be promoted, and it must not pass for that.
    pub fn take_unregistered_disk(&mut self) {
        let since = self.disks.registration(self.config.me);
        self.identify(OwnDisk { id: self.draw_disk_id(), since });
    }

    fn draw_disk_id(&self) -> DiskId {
        let seed = scramble(self.boots.own().0) ^ u64::from(self.disks.own().0);
        DiskId((scramble(seed) as u32).max(1))
    }

    fn identify(&mut self, own: OwnDisk) {
        // A copy of the disk may have finished a rejoin under an id that the new one outranks.
        self.clean_stop = None;
        self.disks.set_own(own);
        self.write(Change::Identify(own));
    }

    /// The handshake of boot ids speaks for nothing on the disk, so a slow disk does not delay it.
    /// But a new id must be durable before anyone is told of it, or a crash would leave this disk
    /// superseded by itself.
    fn post(&mut self, to: BrokerId, letters: impl IntoIterator<Item = (Option<BootId>, Rpc)>) {
        for (receiver, body) in letters {
            let message = self.message(to, receiver, body);
            self.writes.send_once_identified(to, message, &mut self.effects);
        }
    }

    pub(super) fn message(&self, to: BrokerId, receiver: Option<BootId>, body: Rpc) -> Message {
        let credentials = self.disks.credentials(to, receiver);
        Message { sender: self.boots.own(), receiver, credentials, body }
    }
}

//! Downloads a checkpoint that is too large for one message (Raft §7, InstallSnapshot in chunks).
//!
//! A catalog can take gigabytes. In one message it would hold up the node that checks it, and the
//! disk that writes it. So the message that would carry it only offers it, and the replica asks for
//! one part after another, each when its disk has kept up. Then the message is handled as if it had
//! just arrived whole, so leaders, rejoins and repairs need know nothing of this.
//!
//! Invariant: all the parts are of one offer, from one boot of one peer.

use bytes::Bytes;
use weir_log::Checkpoint;
use weir_types::{BrokerId, Moment};

use crate::message::{Offer, Rpc, Snapshot, SnapshotPart};
use crate::raft_core::RaftCore;

#[derive(Default)]
pub(crate) struct Snapshots(Option<SnapshotDownload>);

struct SnapshotDownload {
    from: BrokerId,
    offer: Offer,
    /// The latest message that made this offer.
    message: Rpc,
    state: Vec<u8>,
    ask_at: Moment,
    heard_at: Moment,
}

impl Snapshots {
    /// Gives back a message that is to be handled now, which an offer is not.
    pub fn unless_offered(
        &mut self,
        raft: &mut RaftCore,
        from: BrokerId,
        mut message: Rpc,
        is_mute: bool,
    ) -> Option<Rpc> {
        let is_heeded = match message {
            Rpc::InstallSnapshot { term, .. } => !is_mute && term >= raft.term(),
            Rpc::CopiedCheckpoint(..) => is_mute,
            _ => !raft.store().damage.is_empty(),
        };
        let Some(snapshot) = snapshot_in(&mut message) else { return Some(message) };
        let Some(offer) = snapshot.offer else { return Some(message) };
        let (position, membership) = (snapshot.position, snapshot.membership.clone());
        let outline = Checkpoint { position, membership, state: Bytes::new() };
        if !raft.store().is_advanced_by(&outline) {
            // Nobody will look at its state, but a leader is still told how far this log goes.
            snapshot.offer = None;
            return Some(message);
        }
        match &mut self.0 {
            Some(it) if it.from == from && it.offer == offer => it.message = message,
            None if is_heeded && raft.has_room_for_state(offer.size.into()) => {
                let (state, now) = (Vec::with_capacity(offer.size as usize), raft.now);
                self.0 = Some(SnapshotDownload {
                    from,
                    offer,
                    message,
                    state,
                    ask_at: now,
                    heard_at: now,
                });
            }
            _ => {}
        }
        None
    }

    /// Returns the message that made the offer, once its state is whole.
    pub fn on_part(
        &mut self,
        raft: &mut RaftCore,
        from: BrokerId,
        part: SnapshotPart,
    ) -> Option<Rpc> {
        let download = self.0.as_mut().filter(|it| it.is_continued_by(from, &part))?;
        download.state.extend_from_slice(&part.bytes);
        (download.ask_at, download.heard_at) = (raft.now, raft.now);
        let position = snapshot_in(&mut download.message)?.position;
        raft.write_part(position, part.offset.into(), part.bytes);

        let whole = self.0.take_if(|it| it.state.len() == it.offer.size as usize)?;
        let SnapshotDownload { mut message, state, .. } = whole;
        let snapshot = snapshot_in(&mut message)?;
        (snapshot.offer, snapshot.state) = (None, state.into());
        Some(message)
    }

    pub fn is_downloading_from(&self, peer: BrokerId) -> bool {
        self.0.as_ref().is_some_and(|download| download.from == peer)
    }

    /// Its offers ended with its last boot.
    pub fn on_new_boot(&mut self, peer: BrokerId) {
        self.0.take_if(|download| download.from == peer);
    }

    /// Asks for the next part if that is due. It is polled at least once in each heartbeat.
    pub fn run(&mut self, raft: &mut RaftCore) {
        let patience = raft.config.timing.part_patience();
        self.0.take_if(|download| raft.now - download.heard_at >= patience);
        let Some(download) = &mut self.0 else { return raft.drop_parts() };
        let offset = download.state.len() as u32;
        if raft.now >= download.ask_at
            && raft.writes.backlog() <= raft.config.part_bytes() as u64
            && raft.has_room_for_state((download.offer.size - offset).into())
        {
            download.ask_at = raft.now + raft.config.timing.election_min;
            let wanted = SnapshotPart { offer: download.offer, offset, bytes: Bytes::new() };
            raft.send(download.from, Rpc::PartRequest(wanted));
        }
    }
}

impl SnapshotDownload {
    fn is_continued_by(&self, from: BrokerId, part: &SnapshotPart) -> bool {
        (from, part.offer, part.offset as usize) == (self.from, self.offer, self.state.len())
            && (1..=self.offer.size as usize - self.state.len()).contains(&part.bytes.len())
    }
}

fn snapshot_in(message: &mut Rpc) -> Option<&mut Snapshot> {
    match message {
        Rpc::InstallSnapshot { checkpoint, .. }
        | Rpc::CopiedCheckpoint(_, checkpoint)
        | Rpc::RepairSnapshot(checkpoint) => Some(checkpoint),
        _ => None,
    }
}

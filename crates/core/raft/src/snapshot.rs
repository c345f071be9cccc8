//! Downloads a checkpoint that is too large for one message (Raft §7, InstallSnapshot in chunks).
//!
//! A catalog can take gigabytes. In one message it would hold up the node that checks it, and the
//! disk that writes it. So the message that would carry it only offers it, and the replica asks for
//! one part after another, each when its disk has kept up. Then the message is handled as if it had
//! just arrived whole, so leaders, rejoins and repairs need know nothing of this.
//!
//! Invariant: all the parts are of one offer, from one life of one peer.

use bytes::Bytes;
use weir_types::{BrokerId, Moment};
use weir_wal::Checkpoint;

use crate::local::Local;
use crate::message::{Body, Offer, Parcel, Part};

#[derive(Default)]
pub(crate) struct Snapshots(Option<Download>);

struct Download {
    from: BrokerId,
    offer: Offer,
    /// The latest message that made this offer.
    message: Body,
    state: Vec<u8>,
    ask_at: Moment,
    heard_at: Moment,
}

impl Snapshots {
    /// Gives back a message that is to be handled now, which an offer is not.
    pub fn unless_offered(
        &mut self,
        local: &mut Local,
        from: BrokerId,
        mut message: Body,
        is_mute: bool,
    ) -> Option<Body> {
        let is_heeded = match message {
            Body::Install { term, .. } => !is_mute && term >= local.term(),
            Body::CopiedCheckpoint(..) => is_mute,
            _ => !local.store().damage.is_empty(),
        };
        let Some(parcel) = parcel_in(&mut message) else { return Some(message) };
        let Some(offer) = parcel.offer else { return Some(message) };
        let (position, membership) = (parcel.position, parcel.membership.clone());
        let outline = Checkpoint { position, membership, state: Bytes::new() };
        if !local.store().is_advanced_by(&outline) {
            // Nobody will look at its state, but a leader is still told how far this log goes.
            parcel.offer = None;
            return Some(message);
        }
        match &mut self.0 {
            Some(it) if it.from == from && it.offer == offer => it.message = message,
            None if is_heeded && local.has_room_for_state(offer.size.into()) => {
                let (state, now) = (Vec::with_capacity(offer.size as usize), local.now);
                self.0 = Some(Download { from, offer, message, state, ask_at: now, heard_at: now });
            }
            _ => {}
        }
        None
    }

    /// Returns the message that made the offer, once its state is whole.
    pub fn on_part(&mut self, local: &mut Local, from: BrokerId, part: Part) -> Option<Body> {
        let download = self.0.as_mut().filter(|it| it.is_continued_by(from, &part))?;
        download.state.extend_from_slice(&part.bytes);
        (download.ask_at, download.heard_at) = (local.now, local.now);
        let position = parcel_in(&mut download.message)?.position;
        local.write_part(position, part.offset.into(), part.bytes);

        let whole = self.0.take_if(|it| it.state.len() == it.offer.size as usize)?;
        let Download { mut message, state, .. } = whole;
        let parcel = parcel_in(&mut message)?;
        (parcel.offer, parcel.state) = (None, state.into());
        Some(message)
    }

    pub fn is_downloading_from(&self, peer: BrokerId) -> bool {
        self.0.as_ref().is_some_and(|download| download.from == peer)
    }

    /// Its offers ended with its last life.
    pub fn on_new_life(&mut self, peer: BrokerId) {
        self.0.take_if(|download| download.from == peer);
    }

    /// Asks for the next part if that is due. It is polled at least once in each heartbeat.
    pub fn run(&mut self, local: &mut Local) {
        let patience = local.config.timing.part_patience();
        self.0.take_if(|download| local.now - download.heard_at >= patience);
        let Some(download) = &mut self.0 else { return local.drop_parts() };
        let offset = download.state.len() as u32;
        if local.now >= download.ask_at
            && local.writes.backlog() <= local.config.part_bytes() as u64
            && local.has_room_for_state((download.offer.size - offset).into())
        {
            download.ask_at = local.now + local.config.timing.election_min;
            let wanted = Part { offer: download.offer, offset, bytes: Bytes::new() };
            local.send(download.from, Body::WantPart(wanted));
        }
    }
}

impl Download {
    fn is_continued_by(&self, from: BrokerId, part: &Part) -> bool {
        (from, part.offer, part.offset as usize) == (self.from, self.offer, self.state.len())
            && (1..=self.offer.size as usize - self.state.len()).contains(&part.bytes.len())
    }
}

fn parcel_in(message: &mut Body) -> Option<&mut Parcel> {
    match message {
        Body::Install { checkpoint, .. }
        | Body::CopiedCheckpoint(_, checkpoint)
        | Body::GoodCheckpoint(checkpoint) => Some(checkpoint),
        _ => None,
    }
}

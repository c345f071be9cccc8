//! The sending side of a checkpoint that is too large for one message. `snapshot` receives it.
//!
//! Invariant: an offer's number always names the same bytes. They are kept while the peer asks for
//! them, however far the log moves on, or a slow download would never end.

use std::collections::BTreeMap;

use weir_log::Checkpoint;
use weir_types::{BrokerId, Moment};

use super::RaftCore;
use crate::message::{Offer, Rpc, Snapshot, SnapshotPart};

#[derive(Default)]
pub(super) struct Offers {
    made: u64,
    open: BTreeMap<BrokerId, Open>,
}

struct Open {
    offer: Offer,
    checkpoint: Checkpoint,
    until: Moment,
    /// Its last part has been sent.
    is_taken: bool,
}

impl RaftCore {
    /// The log's checkpoint, or an offer of it. It may be the one that the peer is downloading.
    pub fn checkpoint_for(&mut self, peer: BrokerId) -> Snapshot {
        let checkpoint = self.store().checkpoint.clone();
        if checkpoint.state.len() <= self.config.part_bytes() || peer == self.config.me {
            return checkpoint.into();
        }
        let (until, offers) = (self.now + self.config.timing.part_patience(), &mut self.offers);
        // A peer that has all of one and still needs a checkpoint needs a newer one.
        let is_spent = |it: &Open| it.is_taken && it.checkpoint.position != checkpoint.position;
        offers.open.retain(|&to, open| to != peer || !is_spent(open));
        let open = offers.open.entry(peer).or_insert_with(|| {
            offers.made += 1;
            let size = u32::try_from(checkpoint.state.len()).expect("the disk holds no larger one");
            Open { offer: Offer { number: offers.made, size }, checkpoint, until, is_taken: false }
        });
        let (position, membership) = (open.checkpoint.position, open.checkpoint.membership.clone());
        Snapshot { position, membership, offer: Some(open.offer), state: Default::default() }
    }

    pub fn send_part(&mut self, peer: BrokerId, SnapshotPart { offer, offset, .. }: SnapshotPart) {
        let Some(open) = self.offers.open.get_mut(&peer).filter(|it| it.offer == offer) else {
            return;
        };
        open.until = self.now + self.config.timing.part_patience();
        let rest = open.checkpoint.state.slice(offset.min(offer.size) as usize..);
        let bytes = rest.slice(..rest.len().min(self.config.part_bytes()));
        open.is_taken = bytes.len() == rest.len();
        self.send(peer, Rpc::PartResponse(SnapshotPart { offer, offset, bytes }));
    }

    /// Some peer is downloading a checkpoint, or has only just done so.
    pub fn has_open_offers(&self) -> bool {
        !self.offers.open.is_empty()
    }

    pub fn close_idle_offers(&mut self) {
        self.offers.open.retain(|_, open| self.now < open.until);
    }
}
